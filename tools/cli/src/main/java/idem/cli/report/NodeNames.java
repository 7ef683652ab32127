package idem.cli.report;

import idem.cluster.protocol.ClusterStatus;
import idem.engine.trace.Span;
import java.util.HashMap;
import java.util.Map;

/** Names the nodes of a trace, some of which the cluster may have forgotten. */
public final class NodeNames {
    private final Map<Integer, String> names = new HashMap<>();

    public NodeNames(ClusterStatus status) {
        status.processes()
                .forEach(node -> names.put(
                        node.node(),
                        "node " + node.node() + " (" + node.address().node() + ")"));
    }

    String of(int node) {
        return node == Span.NO_NODE ? "" : names.getOrDefault(node, "node " + node);
    }

    String placeOf(Span span) {
        return span.fromNode() == Span.NO_NODE ? of(span.node()) : of(span.fromNode()) + " to " + of(span.node());
    }
}
