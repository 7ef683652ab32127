package idem.engine.partition;

/**
 * Chooses between many small shards and a few large ones.
 *
 * <p>Small ones are the rule, since they can be balanced, and requests that flow one way cross between them in long
 * batches. But objects that call each other wait for each other, so each of their requests that crosses is a packet of its
 * own, or nearly, and a hop that the run waits for. And each link between two shards needs a batch in each round of the
 * program, even if that holds only marks. That is most of a round's cost where links are about as many as objects.
 *
 * <p>In a <em>shuffle</em>, each shard has many objects but sends to many other shards. That gets shards of a middle size.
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

    /** With so many links for each shard, they grow as the square of the shards, and a slice ends in many small batches. */
    private static final int LINKS_IN_SHUFFLE = 10;

    private ShardGranularity() {}

    /** Returns one of three rising numbers of shards. */
    public static int choose(Graph graph, int few, int forShuffle, int many) {
        if (suitsFew(graph, few, many)) {
            return few;
        }
        return forShuffle < many && isShuffle(graph, many) ? forShuffle : many;
    }

    private static boolean isShuffle(Graph graph, int many) {
        if (graph.size() < (long) SCANTY * many) {
            return false;
        }
        Partition small = Partition.of(graph, many, 1);
        return graph.links(small) >= (long) LINKS_IN_SHUFFLE * small.shards();
    }

    private static boolean suitsFew(Graph graph, int few, int many) {
        long enough = graph.edges() / WORTHWHILE;
        boolean linksMatter = graph.size() >= (long) LEAST_OBJECTS * few
                && (graph.edges() >= (long) DENSE * graph.size() || graph.size() < (long) SCANTY * many);
        if (few >= many || (!linksMatter && graph.mutualWithin(new int[graph.size()]) <= enough)) {
            return false;
        }
        Partition large = Partition.of(graph, few, 1);
        Partition small = Partition.of(graph, many, 1);
        boolean keepsCalls = graph.mutualWithin(large.shardOf()) - graph.mutualWithin(small.shardOf()) > enough;
        // One link a shard is the least that any connected graph has, and says nothing of rounds.
        long worthwhileLinks = Math.max(graph.size() / 2, 3L * (many - few) / 2);
        boolean savesLinks = linksMatter && graph.links(small) - graph.links(large) > worthwhileLinks;
        return keepsCalls || savesLinks;
    }
}
