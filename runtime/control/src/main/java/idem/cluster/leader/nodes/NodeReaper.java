package idem.cluster.leader.nodes;

import idem.cluster.leader.Term;
import idem.cluster.leader.voters.VoterReconfigurer;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.NodeState;
import idem.cluster.ledger.Roster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Forgets the nodes that are gone, so that nothing waits for them and the grid closes up. One that was only out of reach joins
 * again by itself, with its disk. Only the control thread may call it.
 */
public final class NodeReaper {
    /** A run whose checkpoint is only on such workers waits this long, and then goes back to an earlier one. */
    private static final long WORKER_AWAY_MS = 30_000;

    private static final long ROUND_MS = 1_000;

    private final Term term;
    private final VoterReconfigurer replicas;
    private final DrainAudit audit;
    private Map<Integer, Long> suspectedSinceMs = Map.of();
    private long nextRoundMs;

    public NodeReaper(Term term, VoterReconfigurer replicas, DrainAudit audit) {
        this.term = term;
        this.replicas = replicas;
        this.audit = audit;
    }

    public void tick(Roster roster, long nowMs) {
        if (nowMs < nextRoundMs) {
            return;
        }
        nextRoundMs = nowMs + ROUND_MS;
        Map<Integer, Long> stillSuspected = new HashMap<>();
        List<Integer> gone = new ArrayList<>();
        for (NodeRecord node : roster.disks()) {
            if (node.standing() == NodeState.SUSPECTED) {
                long sinceMs = suspectedSinceMs.getOrDefault(node.node(), nowMs);
                stillSuspected.put(node.node(), sinceMs);
                if (!roster.isAttached(node) && isGone(node, nowMs - sinceMs)) {
                    gone.add(node.node());
                }
            }
        }
        suspectedSinceMs = stillSuspected;
        if (!gone.isEmpty()) {
            var _ = term.commit(new Entry.Forget(gone));
        }
    }

    /** A server goes only if an operator could remove it without giving anything up, and saves would still wait for two machines. */
    private boolean isGone(NodeRecord node, long awayMs) {
        return node.isServer()
                ? awayMs >= VoterReconfigurer.SERVER_AWAY_MS
                        && replicas.addresses().size() > 1
                        && !replicas.addresses().contains(node.address())
                        && audit.obstacle(node).isEmpty()
                : awayMs >= WORKER_AWAY_MS || node.leaving() || node.address().isAttached();
    }
}
