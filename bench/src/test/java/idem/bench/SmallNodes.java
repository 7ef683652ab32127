package idem.bench;

import idem.cluster.local.NodeOptions;
import idem.cluster.transport.Faults;
import java.util.List;

/** Nodes that are light enough for sixteen to share two cores. */
final class SmallNodes {
    private SmallNodes() {}

    static NodeOptions with(Faults links) {
        return new NodeOptions(256, 1, links, List.of("-XX:TieredStopAtLevel=1"));
    }
}
