package idem.cluster.node;

import idem.cluster.recovery.Recovery;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import java.io.IOException;
import java.util.List;

/** Recoveries by an operator who takes every server that is silent for destroyed, rightly or not. */
public final class Recoveries {
    private Recoveries() {}

    public static Recovery survey(ClusterConfig config, List<Address> others) throws IOException, InterruptedException {
        Recovery recovery = Recovery.inspect(config, others);
        recovery.countAsDestroyed(recovery.survivors().silentServers());
        return recovery;
    }
}
