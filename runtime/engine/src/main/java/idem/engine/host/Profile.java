package idem.engine.host;

import idem.engine.insight.CoreActivity;
import idem.engine.insight.CoreUsage;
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

    private final ArrayDeque<List<CoreActivity>> ticks = new ArrayDeque<>();

    void add(List<CoreActivity> seen) {
        if (ticks.size() == TICKS_KEPT) {
            ticks.removeFirst();
        }
        ticks.addLast(seen);
    }

    CoreUsage effort() {
        Map<CoreActivity.Stage, Double> cores = coresBy(CoreActivity::stage);
        return new CoreUsage(
                cores.getOrDefault(CoreActivity.Stage.OBJECTS, 0.0),
                cores.getOrDefault(CoreActivity.Stage.MESSAGES, 0.0),
                cores.getOrDefault(CoreActivity.Stage.CHECKPOINT, 0.0));
    }

    /** Returns the average number of cores taken by each object or class, as {@code name} chooses. */
    Map<String, Double> coresByName(Function<CoreActivity, String> name) {
        Map<String, Double> cores = coresBy(name);
        cores.remove("");
        return cores;
    }

    private <K> Map<K, Double> coresBy(Function<CoreActivity, K> key) {
        Map<K, Double> cores = new HashMap<>();
        ticks.forEach(seen -> seen.forEach(coreActivity -> cores.merge(key.apply(coreActivity), 1.0, Double::sum)));
        cores.replaceAll((_, samples) -> samples / ticks.size());
        return cores;
    }
}
