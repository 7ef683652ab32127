package idem.cluster.store;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The disks whose nodes fell silent only moments ago. Most are paused or cut off, and will be back before their copies could be
 * replaced, so repair goes on counting those copies. Only the repairer's loop may call it.
 */
final class SilentDisks {
    static final Duration PATIENCE = Duration.ofSeconds(15);

    private final Disks disks;
    private final Map<Integer, Long> sinceNs = new HashMap<>();

    SilentDisks(Disks disks) {
        this.disks = disks;
    }

    /** A silence counts from the first call that finds it. */
    void update() {
        long nowNs = disks.loop().nanoTime();
        ReplicationPolicy policy = disks.policy();
        Set<Integer> silent = disks.directory().known().stream()
                .map(Disk::id)
                .filter(disk -> !policy.isLive(disk))
                .collect(Collectors.toSet());
        sinceNs.keySet().retainAll(silent);
        silent.forEach(disk -> sinceNs.putIfAbsent(disk, nowNs));
    }

    /**
     * Returns the holders that repair counts: the live ones, and also those that are awaited if the live ones {@code canWait}.
     */
    List<Integer> counted(List<Integer> holders, Predicate<List<Integer>> canWait) {
        ReplicationPolicy policy = disks.policy();
        List<Integer> live = holders.stream().filter(policy::isLive).toList();
        return live.size() == holders.size() || !canWait.test(live)
                ? live
                : holders.stream()
                        .filter(disk -> policy.isLive(disk) || isAwaited(disk))
                        .toList();
    }

    /** One that has fallen silent since the last update is awaited too. */
    private boolean isAwaited(int disk) {
        long nowNs = disks.loop().nanoTime();
        return disks.policy().isKnown(disk) && nowNs - sinceNs.getOrDefault(disk, nowNs) < PATIENCE.toNanos();
    }
}
