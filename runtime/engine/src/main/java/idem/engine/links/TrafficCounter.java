package idem.engine.links;

import idem.engine.placement.Traffic;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;

/** Counts a shard's batches by receiver, and its bytes. */
final class TrafficCounter {
    /** Every report carries them, and a shard with more can't be near them all anyway. */
    private static final int MOST_RECEIVERS = 12;

    private Map<Integer, Long> counts = new HashMap<>();
    /** Those of the last stretch in which anything was sent. */
    private Set<Integer> earlierReceivers = Set.of();

    private long sentBytes;
    private long receivedBytes;
    private long localBytes;

    void sent(int bytes, boolean remote) {
        localBytes += remote ? 0 : bytes;
        sentBytes += remote ? bytes : 0;
    }

    void received(int bytes, boolean remote) {
        localBytes += remote ? 0 : bytes;
        receivedBytes += remote ? bytes : 0;
    }

    void count(int receiver, long batches) {
        counts.merge(receiver, batches, Long::sum);
    }

    /**
     * Sums up the last {@code elapsedNs}, and starts again. A receiver that has had only one batch is not listed: that says
     * nothing of the next, and a placer that followed such chances would move shards for ever.
     */
    Traffic take(long elapsedNs, IntPredicate isRemote) {
        LongUnaryOperator rate = count -> Math.round((double) count * Traffic.SECONDS * 1e9 / (double) elapsedNs);
        List<Integer> listed = counts.entrySet().stream()
                .filter(receiver -> receiver.getValue() > 1 || earlierReceivers.contains(receiver.getKey()))
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(MOST_RECEIVERS)
                .map(Map.Entry::getKey)
                .toList();
        Map<Boolean, Long> others = counts.keySet().stream()
                .filter(receiver -> !listed.contains(receiver))
                .collect(Collectors.partitioningBy(isRemote::test, Collectors.summingLong(counts::get)));
        var traffic = new Traffic(
                listed.stream().mapToInt(receiver -> receiver).toArray(),
                listed.stream().mapToLong(counts::get).map(rate).toArray(),
                rate.applyAsLong(others.getOrDefault(true, 0L)),
                rate.applyAsLong(others.getOrDefault(false, 0L)),
                rate.applyAsLong(sentBytes),
                rate.applyAsLong(receivedBytes),
                rate.applyAsLong(localBytes));
        localBytes = 0;
        sentBytes = 0;
        receivedBytes = 0;
        if (!counts.isEmpty()) {
            earlierReceivers = counts.keySet();
            counts = new HashMap<>();
        }
        return traffic;
    }
}
