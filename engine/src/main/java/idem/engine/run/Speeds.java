package idem.engine.run;

import idem.engine.run.Report.Checkpoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How much slower than usual each node is just now. On shared hardware a node can run at half speed for ten seconds, and
 * then recover.
 *
 * <p>How busy a node was says little, since that also depends on how much came its way. But what one of a shard's
 * requests costs is steady, so a node is slow to the extent that its shards' requests cost more than they usually do.
 * Only the product of cost and slowness can be seen, so the two could drift apart without limit. To anchor them, a
 * slowness that lasts is gradually taken to be the shards' own cost.
 */
final class Speeds {
    private static final double COST_DECAY = 0.85;
    private static final double NEW_SAMPLE_WEIGHT = 0.7;

    /** A node that did less than this in an epoch, in cores, has shown nothing but its overheads. */
    private static final double LEAST_EVIDENCE = 0.15;

    /** A node that seems faster than usual is given no more work for it, since that is the first thing to change. */
    private static final double FASTEST = 0.95;

    private static final double SLOWEST = 2.5;

    private final double[] work;
    private final double[] steps;
    private final Map<Integer, Double> slowness = new HashMap<>();

    Speeds(int shards) {
        work = new double[shards];
        steps = new double[shards];
    }

    double slownessOf(int node) {
        return slowness.getOrDefault(node, 1.0);
    }

    void measure(Map<Integer, List<Checkpoint>> byNode) {
        Map<Integer, Double> samples = new HashMap<>();
        byNode.forEach((node, checkpoints) -> {
            double used =
                    checkpoints.stream().mapToDouble(c -> c.usage().load()).sum();
            double usual = checkpoints.stream().mapToDouble(this::usualLoad).sum();
            if (used >= LEAST_EVIDENCE && usual > 0) {
                samples.put(node, used / usual);
            }
        });
        // Whatever changed everywhere, such as code being compiled, is no node's doing.
        List<Double> sorted = samples.values().stream().sorted().toList();
        samples.replaceAll((_, sample) -> Math.clamp(sample / sorted.get(sorted.size() / 2), FASTEST, SLOWEST));
        slowness.keySet().retainAll(byNode.keySet());
        byNode.forEach((node, checkpoints) -> {
            double sample = samples.getOrDefault(node, 1.0);
            slowness.put(node, slownessOf(node) + NEW_SAMPLE_WEIGHT * (sample - slownessOf(node)));
            for (Checkpoint checkpoint : checkpoints) {
                int shard = checkpoint.shard();
                work[shard] = COST_DECAY * work[shard] + checkpoint.usage().load() / Math.sqrt(sample);
                steps[shard] = COST_DECAY * steps[shard] + checkpoint.usage().stepsPerSecond();
            }
        });
    }

    /** Returns what the shard's steps would usually have cost, or what they did cost if it has too little past to tell. */
    private double usualLoad(Checkpoint checkpoint) {
        int shard = checkpoint.shard();
        Report.Usage usage = checkpoint.usage();
        return steps[shard] > usage.stepsPerSecond() / 2 && usage.stepsPerSecond() > 0
                ? usage.stepsPerSecond() * work[shard] / steps[shard]
                : usage.load();
    }
}
