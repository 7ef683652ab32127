package idem.cluster.health;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** The judges' latest {@linkplain HealthMessage.Warning warnings}. */
final class Warnings {
    /** A judge that has not accused a node by then has heard it again. */
    private static final long STANDS_MS = FailureDetector.WARNING_MS + FailureDetector.SPREAD_MS;

    /** For each node, when each judge warned of it. */
    private final Map<Integer, Map<Integer, Long>> warnedMs = new HashMap<>();

    void hear(HealthMessage.Warning warning, long nowMs) {
        for (int node : warning.silent()) {
            warnedMs.computeIfAbsent(node, _ -> new HashMap<>()).put(warning.judge(), nowMs);
        }
    }

    void clear(int node) {
        warnedMs.remove(node);
    }

    Stream<Integer> nodesMissedBy(int leastJudges, long nowMs) {
        warnedMs.values().forEach(byJudge -> byJudge.values().removeIf(atMs -> nowMs - atMs > STANDS_MS));
        warnedMs.values().removeIf(Map::isEmpty);
        return warnedMs.entrySet().stream()
                .filter(node -> node.getValue().size() >= leastJudges)
                .map(Map.Entry::getKey);
    }
}
