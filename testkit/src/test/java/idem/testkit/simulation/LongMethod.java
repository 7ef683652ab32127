package idem.testkit.simulation;

import idem.engine.shard.Tuning;
import idem.examples.fanout.Fanout;
import java.util.Optional;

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

    /** Runs a schedule on past the watchdog's limit, and returns what is wrong with it. */
    static Optional<String> atItsOwnPace(Subject fanout, long seed) {
        Conditions conditions = Conditions.draw(new Dice(seed));
        var simulation = new Simulation(fanout, conditions, seed);
        Cluster cluster = simulation.cluster;
        var _ = simulation.runUntil(() -> false);

        long stuckNs = cluster.timeline.nowNs();
        long pollsThen = polls(cluster);
        for (long lateNs = LOOK_EVERY_NS; simulation.isStuck(); lateNs += LOOK_EVERY_NS) {
            while (simulation.isStuck() && cluster.timeline.nowNs() < stuckNs + lateNs) {
                cluster.timeline.step();
            }
            long polls = polls(cluster) - pollsThen;
            if (polls > TURNS / conditions.settings().tuning().pollQuantum()) {
                return Optional.of("the loop repeats its turns");
            }
            if (simulation.isStuck() && polls < lateNs / fairPollNs(conditions)) {
                return Optional.of("the loop gets less than its share of a worker");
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
