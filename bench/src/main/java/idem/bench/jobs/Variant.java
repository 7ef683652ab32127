package idem.bench.jobs;

import java.util.Map;

/**
 * One of a workload's many inputs.
 *
 * @param seed only the main job uses it
 * @param changes to the rows of its settings
 * @param everyNth which of the main job's policies it keeps, so that an Nth of the machines each have as much to do
 * @param wholeHubs whether it also keeps all those of the largest region and the largest book, which no more machines relieve
 */
public record Variant(long seed, Map<String, String> changes, int everyNth, boolean wholeHubs) {

    /** Says whether the input is exactly what the generator writes for its seed. */
    boolean isAsGenerated() {
        return changes.isEmpty() && everyNth == 1;
    }
}
