package idem.engine.partition;

import java.util.List;

/**
 * Chooses between many small shards and a few large ones.
 *
 * <p>Small ones are the rule, since they can be balanced, and requests that flow one way cross between them in long
 * batches. But objects that call each other wait for each other, so each of their requests that crosses is a packet of its
 * own, or nearly, and a hop that the run waits for.
 */
public final class Grain {
    /** Large shards must keep at least one reference in this many from crossing. */
    private static final int WORTHWHILE = 10;

    private Grain() {}

    /** Returns {@code few} or {@code many}, for a graph as {@link Partition#of} takes it, with its senders ascending. */
    public static int choose(List<int[]> sendersByObject, int few, int many) {
        Graph graph = new Graph(sendersByObject);
        long enough = graph.edges() / WORTHWHILE;
        if (few >= many || graph.mutualWithin(new int[graph.size()]) <= enough) {
            return many;
        }
        long kept = graph.mutualWithin(Partition.of(sendersByObject, few, 1).shardOf())
                - graph.mutualWithin(Partition.of(sendersByObject, many, 1).shardOf());
        return kept > enough ? few : many;
    }
}
