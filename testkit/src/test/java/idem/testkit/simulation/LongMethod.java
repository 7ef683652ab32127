package idem.testkit.simulation;

import idem.engine.shard.Tuning;
import idem.examples.fanout.Fanout;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Some schedules price {@code fanout}'s one long method at more than the watchdog allows, whatever the engine does. Such
 * a schedule must show that this is all: it must satisfy the watchdog when it is hurried, and at its own pace waste nothing.
 */
final class LongMethod {
    private static final int TURNS = 100_000;
    private static final long LOOK_EVERY_NS = 60 * Timeline.SECOND;

    private LongMethod() {}

    static boolean explains(Workload workload, Verdict verdict) {
        return workload.program().equals(Fanout.class)
                && verdict.isOnlyStuck()
                && Simulation.run(workload.subject(), verdict.seed(), true).passed()
                && atItsOwnPace(workload.subject(), verdict.seed()).isEmpty();
    }

    /** Runs a schedule on past the watchdog's limit, and returns what is wrong with it since it last got further. */
    static Optional<String> atItsOwnPace(Subject fanout, long seed) {
        Conditions conditions = Conditions.draw(new Dice(seed));
        var simulation = new Simulation(fanout, conditions, seed);
        Cluster cluster = simulation.cluster;
        NavigableMap<Long, Long> pollsByNs = new TreeMap<>(Map.of(cluster.timeline.nowNs(), 0L));
        var _ = simulation.runUntil(() -> {
            if (cluster.timeline.nowNs() >= pollsByNs.lastKey() + Timeline.SECOND) {
                pollsByNs.put(cluster.timeline.nowNs(), polls(cluster));
            }
            return false;
        });

        long movedNs = cluster.timeline.nowNs() - Watchdog.PATIENCE_NS;
        long pollsThen = pollsByNs.ceilingEntry(movedNs).getValue();
        for (long quietNs = Watchdog.PATIENCE_NS; simulation.isStuck(); quietNs += LOOK_EVERY_NS) {
            if (polls(cluster) - pollsThen < quietNs / fairPollNs(conditions)) {
                return Optional.of("the loop gets less than its share of a worker");
            }
            while (simulation.isStuck() && cluster.timeline.nowNs() < movedNs + quietNs + LOOK_EVERY_NS) {
                cluster.timeline.step();
            }
            if (polls(cluster) - pollsThen
                    > TURNS / conditions.settings().tuning().pollQuantum()) {
                return Optional.of("the loop repeats its turns");
            }
        }
        return simulation.finish().violations().stream().findFirst().map(Violation::toString);
    }

    /** Returns the model's average price for a poll, if every shard of the run took turns on one worker. */
    private static long fairPollNs(Conditions conditions) {
        Tuning tuning = conditions.settings().tuning();
        long stepNs = conditions.clockStepNs() / 2;
        long pollsPerSlice = Math.max(1, tuning.sliceNs() / stepNs);
        return conditions.shards() * (conditions.workerDelayNs() / 2 / pollsPerSlice + stepNs);
    }

    private static long polls(Cluster cluster) {
        return cluster.nodes.stream()
                .mapToLong(node -> node.host.counters().get("program_polls"))
                .sum();
    }
}
