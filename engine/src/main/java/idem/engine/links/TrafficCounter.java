package idem.engine.links;

import idem.engine.placement.Traffic;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** Counts a shard's batches by receiver. */
final class TrafficCounter {
    /** Every report carries them, and a shard with more can't be near them all anyway. */
    private static final int MOST_RECEIVERS = 12;

    private final Map<Integer, Long> counts = new HashMap<>();

    void count(int receiver) {
        counts.merge(receiver, 1L, Long::sum);
    }

    /** Sums up the last {@code elapsedNs}, and starts again. */
    Traffic take(long elapsedNs, IntPredicate isRemote) {
        counts.replaceAll((_, count) -> Math.round((double) count * Traffic.SECONDS * 1e9 / (double) elapsedNs));
        List<Map.Entry<Integer, Long>> mostFirst = counts.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .toList();
        List<Map.Entry<Integer, Long>> listed = mostFirst.subList(0, Math.min(MOST_RECEIVERS, mostFirst.size()));
        var traffic = new Traffic(
                listed.stream().mapToInt(Map.Entry::getKey).toArray(),
                listed.stream().mapToLong(Map.Entry::getValue).toArray(),
                mostFirst.stream()
                        .skip(MOST_RECEIVERS)
                        .filter(other -> isRemote.test(other.getKey()))
                        .mapToLong(Map.Entry::getValue)
                        .sum());
        counts.clear();
        return traffic;
    }
}
