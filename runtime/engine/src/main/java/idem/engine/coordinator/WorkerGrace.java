package idem.engine.coordinator;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Gives a silent worker a while to return, if the server on its machine is well. Such a worker is collecting garbage or restarting, and its
 * shards may be what has filled its heap. They would fill another before it could say so. The coordinator calls it under its own lock.
 */
final class WorkerGrace {
    /** A worker whose heap stays full restarts after 5 s. */
    static final long GRACE_NS = 10_000_000_000L;

    private Set<Integer> withWellServers = Set.of();
    private final Map<Integer, Long> missedSinceNs = new HashMap<>();

    void see(Set<Integer> workers) {
        withWellServers = workers;
    }

    /** Takes all the owners that can't have shards now, and says whether to wait for them. */
    boolean awaits(Set<Integer> missed, long nowNs) {
        missedSinceNs.keySet().retainAll(missed);
        missed.forEach(node -> missedSinceNs.putIfAbsent(node, nowNs));
        return !missed.isEmpty()
                && withWellServers.containsAll(missed)
                && missedSinceNs.values().stream().allMatch(sinceNs -> nowNs - sinceNs < GRACE_NS);
    }
}
