package idem.engine.placement;

import static idem.engine.placement.PlacementProblem.NOWHERE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the nodes that have been far slower than the rest since the run began. Their shards seem heavy instead, so the placer
 * takes a few away, and sees no gain in moving the last. But those few show the truth, by costing far less elsewhere. A node of
 * which they show that, and which is still much busier than most, is a straggler.
 *
 * <p>What a step costs varies too much to say just how slow such a node is, and each shard that it is given by mistake holds the
 * whole run up. So it is better left with none for some minutes.
 */
final class Stragglers {
    private static final double LEAST_SLOWNESS = 2.5;

    /** A slow node that has been relieved until it is less busy than this, against most, is of use. */
    private static final double LEAST_OVERLOAD = 1.5;

    /** The run does not wait for a node that does less, in cores. */
    private static final double LEAST_CORES = 0.5;

    private static final long SHUNNED_FOR_NS = 300_000_000_000L;

    private final Map<Integer, FirstHome> firstHomeByShard = new HashMap<>();
    private final Map<Integer, Comparison> comparisonByNode = new HashMap<>();
    private final Map<Integer, Long> leftNsByNode = new HashMap<>();

    /** What a shard has done on the only node on which it has been measured. */
    private record FirstHome(int node, long busyNs, long steps) {
        static final FirstHome LEFT = new FirstHome(NOWHERE, 0, 0);

        FirstHome plus(ShardLoad load) {
            return new FirstHome(node, busyNs + load.busyNs(), steps + load.steps());
        }

        Comparison against(ShardLoad load) {
            return new Comparison((double) load.steps() * (double) busyNs / (double) steps, (double) load.busyNs());
        }
    }

    /** What some steps would have cost where their shards began, and what they did cost. */
    private record Comparison(double thenNs, double nowNs) {
        Comparison plus(Comparison other) {
            return new Comparison(thenNs + other.thenNs, nowNs + other.nowNs);
        }

        double gain() {
            return thenNs / Math.max(1, nowNs);
        }
    }

    boolean contains(int node) {
        return leftNsByNode.containsKey(node);
    }

    /** Takes the samples of {@code elapsedNs}. */
    void measure(List<LoadEstimator.Sample> samples, long elapsedNs) {
        leftNsByNode.replaceAll((_, leftNs) -> leftNs - elapsedNs);
        leftNsByNode.values().removeIf(leftNs -> leftNs <= 0);
        compareMovedShards(samples);
        Map<Integer, Double> coresByNode = new HashMap<>();
        samples.stream()
                .filter(sample -> !sample.loads().isEmpty())
                .forEach(sample -> coresByNode.put(sample.node(), sample.cores()));
        double overloadedCores = Math.max(LEAST_CORES, LEAST_OVERLOAD * LoadEstimator.median(coresByNode.values()));
        coresByNode.forEach((node, cores) -> {
            Comparison moved = comparisonByNode.get(node);
            if (moved != null && moved.gain() >= LEAST_SLOWNESS && cores >= overloadedCores) {
                leftNsByNode.put(node, SHUNNED_FOR_NS);
            }
        });
    }

    private void compareMovedShards(List<LoadEstimator.Sample> samples) {
        Map<Integer, Comparison> movedByNode = new HashMap<>();
        List<Double> gainsInPlace = new ArrayList<>();
        for (LoadEstimator.Sample sample : samples) {
            for (ShardLoad load : sample.loads()) {
                if (load.steps() == 0) {
                    continue;
                }
                FirstHome home = firstHomeByShard.get(load.shard());
                if (home == null) {
                    firstHomeByShard.put(load.shard(), new FirstHome(sample.node(), load.busyNs(), load.steps()));
                } else if (home.node == sample.node()) {
                    gainsInPlace.add(home.against(load).gain());
                    firstHomeByShard.put(load.shard(), home.plus(load));
                } else if (home.node != NOWHERE) {
                    movedByNode.merge(home.node, home.against(load), Comparison::plus);
                    firstHomeByShard.put(load.shard(), FirstHome.LEFT);
                }
            }
        }
        // Whatever changed everywhere, such as code being compiled, is no node's doing.
        double commonGain = LoadEstimator.median(gainsInPlace);
        movedByNode.forEach((node, moved) ->
                comparisonByNode.merge(node, new Comparison(moved.thenNs, moved.nowNs * commonGain), Comparison::plus));
    }
}
