package idem.cluster.leader.voters;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.NodeState;
import idem.cluster.ledger.Roster;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.VoterId;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Keeps calling the nodes that did not answer a recovery. A greeting is all that it takes to end their old group, but if the
 * recovered nodes are at new addresses, neither side has any other cause to call the other.
 * The call names the leader, since their folders may name no node that is left.
 *
 * <p>It also calls the servers that have been forgotten, in case it is this group that has missed a recovery. Those that are only
 * suspected are still dialled by their neighbours. And it calls the nodes of another founding that it has turned away, which may since
 * have elected a leader of their own.
 */
public final class LateNodeNotifier {
    private static final long GAP_MS = 250;

    private final Leader leader;
    private final Calls calls;
    private final Supplier<List<Address>> ofOtherFoundings;
    private long nextAtMs;
    private int turn;

    public LateNodeNotifier(Leader leader, Calls calls, Supplier<List<Address>> ofOtherFoundings) {
        this.ofOtherFoundings = ofOtherFoundings;
        this.leader = leader;
        this.calls = calls;
    }

    public void tick(Roster roster, long nowMs) {
        if (nowMs >= nextAtMs) {
            nextAtMs = nowMs + GAP_MS;
            Set<Address> live = roster.disks().stream()
                    .filter(NodeRecord::isLive)
                    .map(NodeRecord::address)
                    .collect(Collectors.toSet());
            List<Address> away = roster.missed().stream()
                    .filter(node -> !live.contains(node))
                    .toList();
            turn++;
            // The founders come first, and are the likeliest voters, whose election a long round would not forestall.
            int first = Math.min(VoterId.MOST, away.size());
            callNextOf(away.subList(0, first));
            callNextOf(away.subList(first, away.size()));
            callNextOf(RollCall.possibleSurvivors(roster)
                    .filter(node -> node.standing() == NodeState.FORGOTTEN)
                    .map(NodeRecord::address)
                    .filter(node -> !live.contains(node))
                    .toList());
            callNextOf(ofOtherFoundings.get());
        }
    }

    private void callNextOf(List<Address> nodes) {
        if (!nodes.isEmpty()) {
            var _ = calls.send(
                    nodes.get(Math.floorMod(turn, nodes.size())), new Request.Announce(leader), Timeouts.ANSWER);
        }
    }
}
