package idem.engine.placement;

import idem.engine.ports.Member;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Says when the shards must leave the nodes that are left out only for being {@linkplain Member#preempted preempted}. The worst machines are
 * named anew every few seconds, and each round of moves stops a run with hubs. So they wait, unless shards move anyway.
 */
final class Evacuation {
    /** It spans two namings. */
    private static final long PATIENCE_NS = 12_000_000_000L;

    private final BitSet preempted = new BitSet();
    private boolean isPending;
    private long patienceNs = PATIENCE_NS;
    private long dueNs;

    /** Hears that the run is new. What machines lose while they are idle says little, so the first that are named under load don't wait. */
    void start() {
        patienceNs = 0;
    }

    /** Takes the node of each shard. */
    void see(int[] owners, List<Member> members, boolean hasHubs, long nowNs) {
        preempted.clear();
        members.stream()
                .filter(member -> member.preempted() && member.draining())
                .forEach(member -> preempted.set(member.node()));
        boolean wasPending = isPending;
        isPending = !preempted.isEmpty() && IntStream.of(owners).anyMatch(preempted::get);
        if (isPending && !wasPending) {
            dueNs = nowNs + (hasHubs ? patienceNs : 0);
        } else if (wasPending && !isPending) {
            patienceNs = PATIENCE_NS;
        }
    }

    boolean isDue(long nowNs) {
        return isPending && nowNs - dueNs >= 0;
    }

    /** Says whether the shards of a node that is left out may stay for now. */
    boolean tolerates(int node, long nowNs) {
        return preempted.get(node) && !isDue(nowNs);
    }
}
