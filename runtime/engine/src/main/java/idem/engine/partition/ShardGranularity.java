package idem.engine.partition;

import java.util.List;

/**
 * Chooses between many small shards and a few large ones.
 *
 * <p>Small ones are the rule, since they can be balanced, and requests that flow one way cross between them in long
 * batches. But objects that call each other wait for each other, so each of their requests that crosses is a packet of its
 * own, or nearly, and a hop that the run waits for. And each link between two shards needs a batch in each round of the
 * program, even if that holds only marks. That is most of a round's cost where links are about as many as objects.
 */
public final class ShardGranularity {
    /** Large shards must keep at least one reference in this many from crossing. */
    private static final int WORTHWHILE = 10;

    /** In a dense graph an object has so many receivers on average. */
    private static final int DENSE = 4;

    /** Shards with fewer objects than this would do less in a round than their own two batches cost. */
    private static final int SCANTY = 8;

    /** A shard with fewer objects is too coarse to be as heavy as the others. */
    private static final int LEAST_OBJECTS = 4;

    private ShardGranularity() {}

    /** Returns {@code few} or {@code many}, for a graph as {@link Partition#of} takes it, with its senders ascending. */
    public static int choose(List<int[]> sendersByObject, int few, int many) {
        Graph graph = new Graph(sendersByObject);
        long enough = graph.edges() / WORTHWHILE;
        boolean linksMatter = graph.size() >= (long) LEAST_OBJECTS * few
                && (graph.edges() >= (long) DENSE * graph.size() || graph.size() < (long) SCANTY * many);
        if (few >= many || (!linksMatter && graph.mutualWithin(new int[graph.size()]) <= enough)) {
            return many;
        }
        int[] large = Partition.of(sendersByObject, few, 1).shardOf();
        int[] small = Partition.of(sendersByObject, many, 1).shardOf();
        boolean keepsCalls = graph.mutualWithin(large) - graph.mutualWithin(small) > enough;
        // One link a shard is the least that any connected graph has, and says nothing of rounds.
        long worthwhileLinks = Math.max(graph.size() / 2, 3L * (many - few) / 2);
        boolean savesLinks = linksMatter && graph.links(small) - graph.links(large) > worthwhileLinks;
        return keepsCalls || savesLinks ? few : many;
    }
}
