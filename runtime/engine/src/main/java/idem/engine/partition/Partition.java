package idem.engine.partition;

import idem.engine.partition.Roles.Role;
import java.math.BigInteger;
import java.util.Arrays;

/**
 * Which shard each wired object is in. It affects speed alone, never a result.
 *
 * <p>Shards are stretches of the {@link LocalityOrder}, of about equal weight. The wanted ones come first, and hold the workers.
 * Each other {@link Role} gets a few after those, so that a hub neither queues behind ordinary work nor makes the
 * ordinary shards uneven.
 *
 * <p>It takes time linear in objects and references, apart from sorting the shards.
 *
 * @param shards at least as many as were wanted, of which some may be empty
 * @param shardOf by object
 */
public record Partition(int shards, int[] shardOf, PlacementOrder line) {
    /** A cut may move by a shard's weight divided by this, to fall between subtrees. */
    private static final int SLACK_DIVISOR = 16;

    /** Or by this, where that keeps a merge's requests off the network. */
    private static final int WIDE_SLACK_DIVISOR = 4;

    private static final double GOLDEN_SHARE = 0.618;

    public static Partition of(Graph graph, int wantedShards, int nodes) {
        if (wantedShards < 1) {
            throw new IllegalArgumentException("a run needs a shard, but " + wantedShards + " were asked for");
        }
        int[] shardOf = new int[graph.size()];
        if (graph.size() <= wantedShards) {
            Arrays.setAll(shardOf, object -> object);
            return new Partition(wantedShards, shardOf, PlacementOrder.EMPTY);
        }
        Roles roles = Roles.of(graph, wantedShards, nodes);
        LocalityOrder walk = LocalityOrder.of(roles.parents());
        int shards = 0;
        for (Role role : Role.values()) {
            int[] order = roles.having(role, walk.order());
            int count = Math.min(order.length, roles.mostShards(role, wantedShards));
            cut(
                    graph,
                    new LocalityOrder(order, walk.depths()),
                    shardOf,
                    shards,
                    count,
                    roles.joinsMerges() && role == Role.WORKER ? WIDE_SLACK_DIVISOR : SLACK_DIVISOR);
            shards = Math.max(wantedShards, shards + count);
        }
        PlacementOrder line = PlacementOrder.of(roles, walk, shardOf, shards, nodes);
        return new Partition(shards, shardOf, line.withDedicated(HeaviestHubs.shardsOf(graph, roles, shardOf, nodes)));
    }

    /** Adds empty shards, for children, until there are so many. */
    public Partition paddedTo(int wantedShards) {
        return shards >= wantedShards ? this : new Partition(wantedShards, shardOf, PlacementOrder.EMPTY);
    }

    /**
     * Deals some objects out over the first {@code wantedShards}, like cards. Steps of the golden ratio spread any few that follow
     * each other over all the nodes, too.
     */
    public Partition dealing(int[] objects, int wantedShards) {
        long step = Math.round(wantedShards * GOLDEN_SHARE);
        while (!BigInteger.valueOf(step).gcd(BigInteger.valueOf(wantedShards)).equals(BigInteger.ONE)) {
            step++;
        }
        int[] dealt = objects.length == 0 ? shardOf : shardOf.clone();
        for (int card = 0; card < objects.length; card++) {
            dealt[objects[card]] = (int) (card * step % wantedShards);
        }
        return new Partition(shards, dealt, line);
    }

    private static void cut(
            Graph graph, LocalityOrder walk, int[] shardOf, int firstShard, int shards, int slackDivisor) {
        int[] order = walk.order();
        long[] weightBefore = new long[order.length + 1];
        for (int i = 0; i < order.length; i++) {
            weightBefore[i + 1] = weightBefore[i] + graph.weight(order[i]);
        }
        int start = 0;
        for (int shard = 0; start < order.length; shard++) {
            int end = shard == shards - 1
                    ? order.length
                    : nextCut(walk, weightBefore, start, shards - shard, slackDivisor);
            for (; start < end; start++) {
                shardOf[order[start]] = firstShard + shard;
            }
        }
    }

    /** Of the places near a fair share of what is left, picks the one highest in its tree, and then the fairest. */
    private static int nextCut(LocalityOrder walk, long[] weightBefore, int start, int shardsLeft, int slackDivisor) {
        int length = walk.order().length;
        long share = (weightBefore[length] - weightBefore[start]) / shardsLeft;
        long fair = weightBefore[start] + share;
        long slack = share / slackDivisor;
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
    private static int rank(LocalityOrder walk, int end) {
        int depth = walk.depths()[walk.order()[end]];
        return depth > walk.depths()[walk.order()[end - 1]] ? Integer.MAX_VALUE - 1 : depth;
    }
}
