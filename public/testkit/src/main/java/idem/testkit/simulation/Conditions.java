package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;

import idem.engine.host.HostSettings;
import idem.engine.shard.Tuning;
import java.util.List;

/**
 * What stays the same throughout one schedule.
 *
 * @param clockStepNs the most by which a worker's clock advances between two readings
 * @param workerDelayNs the most that a task waits for a free worker
 * @param latencyNs the most that a packet usually takes
 * @param syncNs the most that a disk takes to sync
 * @param suspicionNs how long a node may be silent before the leader gives it up
 * @param faults how many strike, unless the run ends first
 * @param faultGapNs the most that passes between two of them
 */
public record Conditions(
        int machines,
        int shards,
        HostSettings settings,
        long clockStepNs,
        long workerDelayNs,
        long latencyNs,
        long syncNs,
        long suspicionNs,
        int faults,
        long faultGapNs) {
    private static final List<Integer> SHARD_COUNTS = List.of(1, 3, 3, 3, 7, 7, 7, 12);

    public static Conditions draw(Dice dice) {
        long clockStepNs = dice.scale(MS / 20, 10 * MS);
        var tuning = new Tuning(
                dice.oneIn(8) ? 0 : clockStepNs * dice.scale(1, 30),
                (int) dice.scale(8, 512),
                dice.scale(1 << 10, 1 << 24),
                dice.oneIn(32));
        long backlogBytes = dice.oneIn(3) ? 1 << 30 : dice.scale(4 << 10, 1 << 20);
        var drawn = new Conditions(
                dice.oneIn(16) ? dice.between(1, 2) : dice.between(3, 7),
                dice.pick(SHARD_COUNTS),
                new HostSettings(1, backlogBytes, tuning),
                clockStepNs,
                dice.scale(10 * MS, 400 * MS),
                dice.scale(MS, 100 * MS),
                dice.scale(MS, 100 * MS),
                dice.scale(100 * MS, SECOND),
                dice.between(1, 24),
                dice.scale(500 * MS, 8 * SECOND));
        Conditions eager = dice.oneIn(3) ? drawn.withEagerInterims() : drawn;
        // These draws decide nothing. Callers go on with the same dice, so tests' seeds would otherwise stand for other
        // schedules.
        if (!dice.oneIn(3)) {
            var _ = dice.anyLong();
        }
        return eager.with(eager.settings.tuning().withBriefTurnNs(eager.workerDelayNs));
    }

    Conditions withEagerInterims() {
        return with(settings.tuning().withEagerInterims());
    }

    public Conditions with(Tuning tuning) {
        return new Conditions(
                machines,
                shards,
                new HostSettings(settings.cores(), settings.backlogBytes(), tuning),
                clockStepNs,
                workerDelayNs,
                latencyNs,
                syncNs,
                suspicionNs,
                faults,
                faultGapNs);
    }

    /** One-core machines with the main job's round trips of 2 to 5 ms, on which no fault strikes unless it is called for. */
    public static Conditions standard(int machines) {
        var tuning = new Tuning(4 * MS, 2, 1 << 24, false);
        return new Conditions(
                machines, 2 * machines, new HostSettings(1, 1 << 30, tuning), MS / 10, 0, 5 * MS / 2, 4 * MS, 0, 0, 0);
    }

    /** Returns these conditions on another number of machines. */
    public Conditions on(int others) {
        return new Conditions(
                others,
                shards,
                settings,
                clockStepNs,
                workerDelayNs,
                latencyNs,
                syncNs,
                suspicionNs,
                faults,
                faultGapNs);
    }

    /** A steady cluster in which no fault strikes unless it is called for. */
    static Conditions calm(int machines, int shards, Tuning tuning) {
        return new Conditions(
                machines, shards, new HostSettings(1, 1 << 30, tuning), MS / 10, MS, MS, MS, SECOND, 0, 0);
    }
}
