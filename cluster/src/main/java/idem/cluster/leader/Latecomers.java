package idem.cluster.leader;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Roster;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.Request;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;

/**
 * Keeps calling the nodes that did not answer a recovery. A greeting is all that it takes to end their old group, but if the
 * recovered nodes are at new addresses, neither side has any other cause to call the other.
 * The call names the leader, since their folders may name no node that is left.
 */
final class Latecomers {
    private static final long GAP_MS = 250;

    private final Leader leader;
    private final Calls calls;
    private long nextAtMs;
    private int turn;

    Latecomers(Leader leader, Calls calls) {
        this.leader = leader;
        this.calls = calls;
    }

    void tick(Roster roster, long nowMs) {
        if (!roster.missed().isEmpty() && nowMs >= nextAtMs) {
            nextAtMs = nowMs + GAP_MS;
            turn = (turn + 1) % roster.missed().size();
            Address node = roster.missed().get(turn);
            if (roster.at(node).filter(NodeRecord::isLive).isEmpty()) {
                var _ = calls.send(node, new Request.Announce(leader), Timeouts.ANSWER);
            }
        }
    }
}
