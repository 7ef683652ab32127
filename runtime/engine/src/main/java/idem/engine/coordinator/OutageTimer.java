package idem.engine.coordinator;

import idem.engine.run.BlockedReason;
import idem.engine.run.ExecutionState;
import java.util.Collection;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Times a run's wait for nodes that are away. Nobody can know whether they will return. A run that waits for its
 * checkpoints for as long as it would take to compute them again loses at most twice what it would with that knowledge.
 */
final class OutageTimer {
    /** Long enough for a machine or a switch to reboot. */
    private static final long LEAST_PATIENCE_NS = 180_000_000_000L;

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
        long patienceNs = execution
                .nextFallback()
                .map(fallback -> (execution.ranMs() - fallback.ranMs()) * 1_000_000)
                .orElseGet(() -> Math.max(LEAST_PATIENCE_NS, execution.ranMs() * 1_000_000));
        return heardNs - sinceNs >= patienceNs;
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
