package idem.engine.coordinator;

import idem.engine.run.BlockedReason;
import java.util.Collection;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Remembers what a run has lately been waiting for, and on which nodes that is. */
final class Outage {
    /** Hosts repeat their reports, so a longer silence ends the wait. */
    private static final long LAPSE_NS = 30_000_000_000L;

    private final Set<BlockedReason.Lack> lacks = EnumSet.noneOf(BlockedReason.Lack.class);
    private final Set<Integer> disks = new TreeSet<>();
    private long heardNs;

    /** Hears that the run can't go on without some of the {@code awaited} disks' nodes. */
    void hear(BlockedReason.Lack lack, Collection<Integer> awaited, long nowNs) {
        if (nowNs - heardNs > LAPSE_NS) {
            end();
        }
        lacks.add(lack);
        disks.addAll(awaited);
        heardNs = nowNs;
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
