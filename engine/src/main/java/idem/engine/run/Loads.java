package idem.engine.run;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How much of a run's work each shard does, corrected for the {@link Speeds speed} of the node where it was measured.
 *
 * <p>Loads are kept as multiples of the mean. A run's shards speed up and slow down together, so the multiples stay
 * comparable between epochs, and an epoch counts for as much as was done in it. Work comes in bursts that don't line up
 * with epochs, so one sample can be far off. How badly the loads predict each new sample says how far to trust them.
 */
final class Loads {
    /** Makes shards that do nothing spread by number. */
    private static final double LEAST = 0.02;

    private static final double DECAY = 0.85;

    private final Speeds speeds;
    private final double[] loads;
    private final double[] evidence;
    private double meanCores;
    private double samples;
    private double squaredSurprise = Double.POSITIVE_INFINITY;

    private record Sample(int shard, int node, double used) {}

    Loads(int shards) {
        speeds = new Speeds(shards);
        loads = new double[shards];
        evidence = new double[shards];
        Arrays.fill(loads, 1);
    }

    double of(int shard) {
        return Math.max(loads[shard], LEAST);
    }

    double slownessOf(int node) {
        return speeds.slownessOf(node);
    }

    /** Returns the share of one core that a shard with a load of 1 used in the last epoch. */
    double meanCores() {
        return meanCores;
    }

    /** Estimates the error in a node's load, as a share of it. */
    double uncertainty() {
        return Math.sqrt(squaredSurprise / Math.max(samples, 1));
    }

    void measure(List<Report.Checkpoint> checkpoints, Course course) {
        Map<Integer, List<Report.Checkpoint>> byNode = new HashMap<>();
        for (Report.Checkpoint checkpoint : checkpoints) {
            int node = course.shards().get(checkpoint.shard()).owner().node();
            byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(checkpoint);
        }
        speeds.measure(byNode);
        List<Sample> settled = new ArrayList<>();
        byNode.forEach((node, ofNode) -> ofNode.stream()
                .filter(checkpoint -> isSettled(checkpoint.shard(), course))
                .forEach(c -> settled.add(new Sample(c.shard(), node, c.usage().load() / slownessOf(node)))));
        double used = settled.stream().mapToDouble(Sample::used).sum();
        double expected =
                settled.stream().mapToDouble(sample -> loads[sample.shard]).sum();
        if (used == 0 || expected == 0) {
            return;
        }
        meanCores = used / expected;
        if (samples > 0) {
            weighSurprise(settled, used);
        }
        samples = DECAY * samples + 1;
        for (Sample sample : settled) {
            double kept = DECAY * evidence[sample.shard];
            evidence[sample.shard] = kept + meanCores;
            loads[sample.shard] = (kept * loads[sample.shard] + sample.used) / evidence[sample.shard];
        }
    }

    private void weighSurprise(List<Sample> settled, double used) {
        Map<Integer, Double> errors = new HashMap<>();
        settled.forEach(s -> errors.merge(s.node, (s.used - meanCores * loads[s.shard]) / used, Double::sum));
        double latest = errors.size()
                * errors.values().stream().mapToDouble(error -> error * error).sum();
        // A fault makes one epoch odd, which is no reason to distrust the next.
        squaredSurprise = Math.min(latest, (squaredSurprise + latest) / 2);
    }

    /** A shard that was restored in this stretch has also been replaying, which says nothing of its usual load. */
    private static boolean isSettled(int shard, Course course) {
        ShardRecord record = course.shards().get(shard);
        return record.checkpoint().isEmpty() || record.owner().incarnation() <= course.committed();
    }
}
