package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;

import idem.engine.frames.ProgramThread;
import idem.engine.host.HostSettings;
import idem.engine.protocol.Direction;
import idem.engine.shard.Tuning;
import idem.engine.snapshot.Paging;
import idem.engine.wire.PacketKind;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Schedules that the simulator's own draw leaves out. This class of the fuzzer is in the simulator's package to reach its
 * wires and nodes, which the test kit does not offer to users.
 */
public final class HarshSchedules {
    private static final long DISTURBED_NS = 60 * SECOND;

    private HarshSchedules() {}

    /** Runs with many shards, small backlogs, paged graphs and up to 60 faults. */
    public static Verdict extreme(Subject subject, long seed) {
        return Simulation.run(subject, extremeConditions(seed), seed);
    }

    /**
     * Runs under those conditions too. For the first minute, single wires are slow by seconds though they keep their order, and
     * nodes are wrongly suspected.
     *
     * @param lossy whether most packets of a few kinds are lost as well
     * @param givesUp says when to abandon the schedule unjudged, since eager interims of a large state can take minutes
     */
    public static Verdict slow(Subject subject, long seed, boolean lossy, BooleanSupplier givesUp) {
        var dice = new Dice(seed + 77);
        Conditions extreme = extremeConditions(seed);
        Conditions drawn = changed(
                extreme,
                Math.max(3, extreme.machines()),
                extreme.shards(),
                extreme.settings(),
                dice.oneIn(2) ? 0 : extreme.faults());
        Conditions conditions = dice.oneIn(4) ? drawn : drawn.withEagerInterims();
        return CompletableFuture.supplyAsync(
                        () -> {
                            var simulation = new Simulation(subject, conditions, seed);
                            Cluster cluster = simulation.cluster;
                            for (long atNs = 0; atNs < DISTURBED_NS; atNs += dice.scale(100 * MS, 3 * SECOND)) {
                                cluster.timeline.after(atNs, () -> disturb(cluster, dice, lossy));
                            }
                            cluster.timeline.after(DISTURBED_NS + 6 * SECOND, () -> cluster.lost = _ -> false);
                            if (simulation.runUntil(givesUp)) {
                                cluster.coverage.count("schedules given up as too slow");
                                return new Verdict(seed, List.of(), cluster.coverage, 0);
                            }
                            return simulation.finish();
                        },
                        task -> new ProgramThread(task, "schedule").start())
                .join();
    }

    private static Conditions extremeConditions(long seed) {
        var dice = new Dice(seed);
        Conditions usual = Conditions.draw(dice);
        Tuning tuning = usual.settings().tuning();
        tuning = dice.oneIn(3) ? tuning.with(new Paging((int) dice.scale(4, 200), 1)) : tuning;
        tuning = dice.oneIn(3) ? tuning.withEagerInterims() : tuning;
        tuning = dice.oneIn(2) ? tuning.withBriefTurnNs(40 * usual.clockStepNs()) : tuning;
        long backlogBytes = dice.oneIn(2)
                ? dice.scale(32 << 10, 256 << 10)
                : usual.settings().backlogBytes();
        return changed(
                usual,
                dice.oneIn(4) ? dice.between(6, 10) : usual.machines(),
                dice.pick(List.of(2, 5, 12, 30)),
                new HostSettings(1, backlogBytes, tuning),
                dice.between(0, 60));
    }

    private static Conditions changed(Conditions usual, int machines, int shards, HostSettings settings, int faults) {
        return new Conditions(
                machines,
                shards,
                settings,
                usual.clockStepNs(),
                usual.workerDelayNs(),
                usual.latencyNs(),
                usual.syncNs(),
                usual.suspicionNs(),
                faults,
                usual.faultGapNs());
    }

    private static void disturb(Cluster cluster, Dice dice, boolean lossy) {
        Leader leader = cluster.log.leader();
        Machine from = leader != null && dice.oneIn(2) ? leader.node.machine : dice.pick(cluster.machines);
        Machine to = dice.pick(cluster.machines);
        if (!from.equals(to)) {
            cluster.wires.slowDown(from, to, dice.scale(100 * MS, 3 * SECOND));
            cluster.timeline.after(dice.scale(100 * MS, 5 * SECOND), () -> cluster.wires.slowDown(from, to, 0));
        }
        if (dice.oneIn(2) && !cluster.running().isEmpty()) {
            Node node = dice.pick(cluster.running());
            cluster.slandered.add(node);
            cluster.timeline.after(dice.scale(100 * MS, 3 * SECOND), () -> cluster.slandered.remove(node));
        }
        if (lossy) {
            long half = dice.anyLong();
            long kinds = half & dice.anyLong();
            cluster.lost = packet -> ((kinds >>> (kindOf(packet) & 63)) & 1) != 0 && !dice.oneIn(5);
        }
    }

    private static int kindOf(byte[] packet) {
        return PacketKind.of(packet) == PacketKind.DIRECTION
                ? Direction.CODEC
                        .decode(PacketKind.body(packet))
                        .getClass()
                        .getName()
                        .hashCode()
                : PacketKind.of(packet).code();
    }
}
