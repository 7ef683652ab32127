package idem.bench.jobs;

import java.util.Map;

/**
 * One of a workload's many inputs.
 *
 * @param seed only the main job uses it
 * @param changes to the rows of its settings
 * @param everyNth which of the main job's policies it keeps, so that an Nth of the machines each have as much to do
 */
public record Variant(long seed, Map<String, String> changes, int everyNth) {

    /** Says whether the main job's answer to it is on record. */
    boolean isStandard() {
        return seed == 1 && changes.isEmpty() && everyNth == 1;
    }
}
