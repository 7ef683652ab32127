package idem.engine.coordinator;

import idem.engine.protocol.Report;
import idem.engine.run.BlockedReason;
import idem.engine.run.ExecutionState;
import idem.engine.run.Fallback;
import java.util.Collection;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Times a run's wait for nodes that are away. Nobody can know whether they will return. Checkpoints can be computed
 * again, so a run waits for them no longer than that would take, and a long run for only a small part of that time.
 */
final class OutageTimer {
    /** A pause or a cut of a minute must not cost a run any more work than that. */
    private static final long USUAL_PATIENCE_NS = 90_000_000_000L;

    /** A run of half an hour thus outwaits the reboot of a machine or a switch. */
    private static final int WORK_PER_WAIT = 10;

    /** Hosts repeat their reports, so a longer silence ends the wait. So does a long pause of the leader's own. */
    private static final long LAPSE_NS = 30_000_000_000L;

    private final Set<BlockedReason.Lack> lacks = EnumSet.noneOf(BlockedReason.Lack.class);
    private final Set<Integer> disks = new TreeSet<>();
    private long sinceNs;
    private long heardNs;

    /** Hears that the run can't go on without some of the {@code awaited} disks' nodes. */
    void hear(BlockedReason.Lack lack, Collection<Integer> awaited, long nowNs) {
        if (nowNs - heardNs > LAPSE_NS) {
            end();
        }
        if (lacks.add(lack) && lack == BlockedReason.Lack.CHECKPOINT) {
            sinceNs = nowNs;
        }
        disks.addAll(awaited);
        heardNs = nowNs;
    }

    /** Says whether the wait for a checkpoint, of which it has just heard, has lasted long enough. */
    boolean favoursStartingAfresh(ExecutionState execution) {
        long lostMs = execution.ranMs()
                - execution.nextFallback().map(Fallback::ranMs).orElse(0L);
        long lostNs = lostMs * 1_000_000;
        long waitedNs = heardNs - sinceNs + Report.CheckpointAway.AFTER_NS;
        return waitedNs
                >= Math.clamp(
                        lostNs,
                        0,
                        Math.max(USUAL_PATIENCE_NS, Report.CheckpointAway.AFTER_NS + lostNs / WORK_PER_WAIT));
    }

    void end() {
        lacks.clear();
        disks.clear();
    }

    Optional<BlockedReason> blockedReason(Supplier<Set<Integer>> disksAway, long nowNs) {
        return lacks.stream()
                .findFirst()
                .filter(_ -> nowNs - heardNs <= LAPSE_NS)
                .map(lack -> new BlockedReason(
                        lack, disks.stream().filter(disksAway.get()::contains).toList()));
    }
}
