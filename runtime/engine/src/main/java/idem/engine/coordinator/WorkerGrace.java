package idem.engine.coordinator;

import idem.engine.ports.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Gives a silent worker a while to return, if the server on its machine is well. Such a worker is collecting garbage or restarting, and its
 * shards may be what has filled its heap. They would fill another before it could say so. The coordinator calls it under its own lock.
 */
final class WorkerGrace {
    /** A worker whose heap stays full may thrash for 15 s before it restarts, and a busy machine needs as long to start it. */
    static final long GRACE_NS = 30_000_000_000L;

    private Set<Integer> withWellServers = Set.of();
    private final Map<Integer, Long> missedSinceNs = new HashMap<>();

    void see(Set<Integer> workers) {
        withWellServers = workers;
    }

    /**
     * Takes all the owners that can't have shards now, and says whether to wait for them. One that has restarted is awaited until its
     * next life, which is among the {@code live}, has cleared the run of blame.
     */
    boolean awaits(Set<Integer> missed, List<Member> live, IntPredicate hasCleared, long nowNs) {
        missedSinceNs.keySet().retainAll(missed);
        missed.forEach(node -> missedSinceNs.putIfAbsent(node, nowNs));
        return !missed.isEmpty()
                && missed.stream().allMatch(node -> mayYetReport(node, live, hasCleared))
                && missedSinceNs.values().stream().allMatch(sinceNs -> nowNs - sinceNs < GRACE_NS);
    }

    private boolean mayYetReport(int worker, List<Member> live, IntPredicate hasCleared) {
        return withWellServers.contains(worker)
                || live.stream()
                        .anyMatch(next -> next.former() == worker
                                && withWellServers.contains(next.node())
                                && !hasCleared.test(next.node()));
    }
}
