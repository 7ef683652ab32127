package idem.engine.placement;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Which shard each wired object is in. It affects speed alone, never a result.
 *
 * <p>The wanted shards come first. They are stretches of the {@link Walk}, of about equal weight. {@link Hubs} get small
 * shards after those, so that a hub neither queues behind ordinary work nor makes the ordinary shards uneven. The two
 * kinds' weights are guesses about different sorts of work, so each kind should be spread over the nodes by itself.
 *
 * <p>It takes time linear in objects and references, apart from sorting the hubs.
 *
 * @param shards at least as many as were wanted, of which some may be empty
 * @param shardOf by object
 */
public record Partition(int shards, int[] shardOf) {
    /** A cut may move by a shard's weight divided by this, to fall between subtrees. */
    private static final int SLACK_DIVISOR = 16;

    /** Partitions the graph in which {@code sendersByObject.get(i)} are the ids of those who can call object i. */
    public static Partition of(List<int[]> sendersByObject, int wantedShards) {
        if (wantedShards < 1) {
            throw new IllegalArgumentException("a run needs a shard, but " + wantedShards + " were asked for");
        }
        Graph graph = new Graph(sendersByObject);
        int[] shardOf = new int[graph.size()];
        int shards = wantedShards;
        if (graph.size() <= wantedShards) {
            Arrays.setAll(shardOf, object -> object);
        } else {
            Hubs hubs = Hubs.of(graph, wantedShards);
            shards += spread(graph, hubs.central(), shardOf, shards, Math.ceilDiv(wantedShards, 16));
            shards += spread(graph, hubs.busy(), shardOf, shards, Math.ceilDiv(wantedShards, 4));
            Walk walk = Walk.of(graph);
            int[] ordinary = Arrays.stream(walk.order())
                    .filter(object -> shardOf[object] < wantedShards)
                    .toArray();
            cut(graph, new Walk(ordinary, walk.depths()), shardOf, wantedShards);
        }
        return new Partition(shards, shardOf);
    }

    /** Puts each hub, heaviest first, in the lightest of up to {@code most} new shards, and returns how many it made. */
    private static int spread(Graph graph, int[] hubs, int[] shardOf, int firstShard, int most) {
        record Load(int shard, long weight) {}
        PriorityQueue<Load> lightest =
                new PriorityQueue<>(Comparator.comparingLong(Load::weight).thenComparingInt(Load::shard));
        for (int i = 0; i < Math.min(most, hubs.length); i++) {
            lightest.add(new Load(firstShard + i, 0));
        }
        List<Integer> heaviestFirst = Arrays.stream(hubs)
                .boxed()
                .sorted(Comparator.comparingLong(hub -> -graph.weight(hub)))
                .toList();
        for (int hub : heaviestFirst) {
            Load load = lightest.remove();
            shardOf[hub] = load.shard();
            lightest.add(new Load(load.shard(), load.weight() + graph.weight(hub)));
        }
        return lightest.size();
    }

    private static void cut(Graph graph, Walk walk, int[] shardOf, int shards) {
        int[] order = walk.order();
        long[] weightBefore = new long[order.length + 1];
        for (int i = 0; i < order.length; i++) {
            weightBefore[i + 1] = weightBefore[i] + graph.weight(order[i]);
        }
        int start = 0;
        for (int shard = 0; start < order.length; shard++) {
            int end = shard == shards - 1 ? order.length : nextCut(walk, weightBefore, start, shards - shard);
            for (; start < end; start++) {
                shardOf[order[start]] = shard;
            }
        }
    }

    /** Of the places near a fair share of what is left, picks the one highest in its tree, and then the fairest. */
    private static int nextCut(Walk walk, long[] weightBefore, int start, int shardsLeft) {
        int length = walk.order().length;
        long share = (weightBefore[length] - weightBefore[start]) / shardsLeft;
        long fair = weightBefore[start] + share;
        long slack = share / SLACK_DIVISOR;
        int best = start + 1;
        int bestDepth = Integer.MAX_VALUE;
        long bestMiss = Long.MAX_VALUE;
        for (int end = start + 1; end <= length - (shardsLeft - 1) && weightBefore[end - 1] <= fair + slack; end++) {
            long miss = Math.abs(weightBefore[end] - fair);
            int depth = miss <= slack ? rank(walk, end) : Integer.MAX_VALUE;
            if (depth < bestDepth || (depth == bestDepth && miss < bestMiss)) {
                best = end;
                bestDepth = depth;
                bestMiss = miss;
            }
        }
        return best;
    }

    /** Along a chain every cut severs one reference, so an earlier one is no better just for being higher. */
    private static int rank(Walk walk, int end) {
        int depth = walk.depths()[walk.order()[end]];
        return depth > walk.depths()[walk.order()[end - 1]] ? Integer.MAX_VALUE - 1 : depth;
    }
}
