package idem.engine.host;

import idem.engine.insight.Effort;
import idem.engine.insight.Occupation;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * What a node's shards were seen doing at its last few hundred ticks. Sampling from the timer costs the shards nothing,
 * and, unlike a look at the end of each slice, does not favour the objects that tend to run last.
 */
final class Profile {
    private static final int TICKS_KEPT = 250;

    private final ArrayDeque<List<Occupation>> ticks = new ArrayDeque<>();

    void add(List<Occupation> seen) {
        if (ticks.size() == TICKS_KEPT) {
            ticks.removeFirst();
        }
        ticks.addLast(seen);
    }

    Effort effort() {
        Map<Occupation.Stage, Double> cores = coresBy(Occupation::stage);
        return new Effort(
                cores.getOrDefault(Occupation.Stage.OBJECTS, 0.0),
                cores.getOrDefault(Occupation.Stage.MESSAGES, 0.0),
                cores.getOrDefault(Occupation.Stage.CHECKPOINT, 0.0));
    }

    /** Returns the average number of cores taken by each object or class, as {@code name} chooses. */
    Map<String, Double> coresByName(Function<Occupation, String> name) {
        Map<String, Double> cores = coresBy(name);
        cores.remove("");
        return cores;
    }

    private <K> Map<K, Double> coresBy(Function<Occupation, K> key) {
        Map<K, Double> cores = new HashMap<>();
        ticks.forEach(seen -> seen.forEach(occupation -> cores.merge(key.apply(occupation), 1.0, Double::sum)));
        cores.replaceAll((_, samples) -> samples / ticks.size());
        return cores;
    }
}
