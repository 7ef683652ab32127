package idem.testkit.simulation;

import idem.engine.host.RunHost;
import java.util.Map;

/**
 * How slow one node's workers are: as slow as the schedule drew, except, if asked, late in a very long method.
 *
 * <p>The model charges for each slice, however few turns of a loop the schedule's tuning lets it hold. That can price one
 * turn at 30 ms, and a method that really takes under a millisecond at 50 minutes. So once a node has done nothing new
 * for five minutes but turn the program's loops, it goes on at the fastest pace that a schedule can draw. It is slow
 * again when the loops stop, a request is served or it starts a shard. Speed could still cure a trouble of the engine's,
 * so a schedule that passes only this way has not passed.
 */
final class Pace {
    private static final long HURRY_AFTER_NS = 300 * Timeline.SECOND;
    private static final long LOOK_EVERY_NS = 5 * Timeline.SECOND;

    private final Cluster cluster;
    private Milestone milestone = new Milestone(0, 0);
    private long reachedNs;
    private long lookedNs;
    private long polls;
    private boolean hurried;

    private record Milestone(long requestsServed, long shardsBegun) {}

    Pace(Cluster cluster) {
        this.cluster = cluster;
        reachedNs = cluster.timeline.nowNs();
    }

    long clockStepNs() {
        return hurried ? Conditions.LEAST_CLOCK_STEP_NS : cluster.conditions.clockStepNs();
    }

    long workerDelayNs() {
        long drawnNs = cluster.conditions.workerDelayNs();
        return hurried ? Math.min(drawnNs, Conditions.LEAST_WORKER_DELAY_NS) : drawnNs;
    }

    /** Rolls no dice and adds no event, so a schedule in which no node is hurried is as it would be without this class. */
    void watch(RunHost host) {
        long nowNs = cluster.timeline.nowNs();
        if (!cluster.hurries || nowNs - lookedNs < LOOK_EVERY_NS) {
            return;
        }
        lookedNs = nowNs;
        Map<String, Long> counters = host.counters();
        Leader leader = cluster.log.leader();
        var latest = new Milestone(
                leader == null ? 0 : leader.requestsServed(),
                counters.getOrDefault("shards_started", 0L) + counters.getOrDefault("shards_restored", 0L));
        if (!latest.equals(milestone)) {
            milestone = latest;
            reachedNs = nowNs;
        }
        long pollsNow = counters.getOrDefault("program_polls", 0L);
        boolean hurry = pollsNow > polls && nowNs - reachedNs >= HURRY_AFTER_NS;
        if (hurry && !hurried) {
            cluster.coverage.count("long methods hurried");
        }
        hurried = hurry;
        polls = pollsNow;
    }
}
