package idem.cluster.node;

import idem.cluster.protocol.ProcessMetrics;
import java.util.Optional;

/** What a node tells its supervisor. Any thread may ask. */
public interface NodeCondition {
    /** Returns why the node can't take work now, if it can't. It asks no other node. */
    Optional<String> whyNotReady();

    /** Returns nothing while the node restarts. It blocks for as long as the file system does. */
    Optional<ProcessMetrics> metrics();
}
