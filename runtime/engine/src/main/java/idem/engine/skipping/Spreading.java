package idem.engine.skipping;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Moves some of a smaller plan's objects to idle shards. What an edit reaches tends to lie together, where one thread would run it all. */
final class Spreading {
    /** A shard may have this many times the mean. An object that stays needs no other shard's image, and keeps its neighbours. */
    private static final int MOST_OVER_MEAN = 2;

    private Spreading() {}

    /** Returns the shard of each object. Takes those of the whole plan, and a test of the shards that an object may leave. */
    static int[] of(int[] homes, int shards, long[] costNs, IntPredicate mayLeave) {
        long limit = Math.max(
                Arrays.stream(costNs).max().orElse(0),
                MOST_OVER_MEAN * Arrays.stream(costNs).sum() / shards);
        int[] heaviestFirst = IntStream.range(0, homes.length)
                .filter(id -> costNs[id] > 0)
                .boxed()
                .sorted(Comparator.comparingLong(id -> -costNs[id]))
                .mapToInt(Integer::intValue)
                .toArray();
        long[] loads = new long[shards];
        var leaving = IntStream.builder();
        for (int id : heaviestFirst) {
            if (loads[homes[id]] + costNs[id] <= limit || !mayLeave.test(homes[id])) {
                loads[homes[id]] += costNs[id];
            } else {
                leaving.add(id);
            }
        }
        // Shards with neighbouring numbers are mostly on one node.
        var idlest = new PriorityQueue<>(Comparator.<Integer>comparingLong(shard -> loads[shard])
                .thenComparingLong(shard -> Integer.toUnsignedLong(Integer.reverse(shard))));
        IntStream.range(0, shards).forEach(idlest::add);
        int[] shardOf = homes.clone();
        leaving.build().forEach(id -> {
            shardOf[id] = idlest.remove();
            loads[shardOf[id]] += costNs[id];
            idlest.add(shardOf[id]);
        });
        return shardOf;
    }
}
