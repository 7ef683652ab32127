package idem.cluster.leader.voters;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.NodeState;
import idem.cluster.ledger.Roster;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Request;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Calls every server that the ledger names, before a group that has been down serves anybody. The cluster may have been recovered from
 * any of them, whose greeting then ends this group.
 */
public final class RollCall {
    private static final int AT_ONCE = 64;

    private RollCall() {}

    /** Completes once each has answered, or has had its time. */
    public static CompletableFuture<Void> of(Roster roster, Calls calls) {
        Queue<Address> uncalled = possibleSurvivors(roster)
                .map(NodeRecord::address)
                .distinct()
                .collect(Collectors.toCollection(ConcurrentLinkedQueue::new));
        return CompletableFuture.allOf(IntStream.range(0, AT_ONCE)
                .mapToObj(_ -> callInTurn(uncalled, calls))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Lists the nodes from which the cluster could be recovered. */
    static Stream<NodeRecord> possibleSurvivors(Roster roster) {
        return roster.disks().stream()
                .filter(node ->
                        node.isServer() && (!node.standing().isRetired() || node.standing() == NodeState.FORGOTTEN));
    }

    private static CompletableFuture<Void> callInTurn(Queue<Address> uncalled, Calls calls) {
        Address next = uncalled.poll();
        return next == null
                ? CompletableFuture.completedFuture(null)
                : calls.send(next, new Request.Identify(), Timeouts.ANSWER)
                        .handle((_, _) -> uncalled)
                        .thenCompose(rest -> callInTurn(rest, calls));
    }
}
