package idem.engine.coordinator;

import idem.engine.placement.Dedication;
import idem.engine.ports.Member;
import idem.engine.ports.Network;
import idem.engine.protocol.Direction;
import idem.engine.protocol.Report;
import java.util.List;
import java.util.Set;

/**
 * Tells the hosts whom they may lend tasks to. The coordinator calls it under its own lock.
 *
 * <p>Among hundreds of nodes one is always coming or going, and each new list costs the leader a packet for every host. So there the
 * list stands until a sixteenth of it is wrong. Meanwhile a node that is gone does not answer, and nor does one that is slow or has a hub.
 */
final class Borrowing {
    private static final int NODES_PER_OUTDATED = 16;

    private final Network network;
    private final NodePool pool;
    private List<Member> admitted = List.of();
    private List<Integer> dedicated = List.of();
    private Direction.Borrowers borrowers = Direction.Borrowers.NONE;
    private int digest = borrowers.digest();
    private byte[] packet = borrowers.toPacket();

    /** Whether the list is this leader's first, for which an earlier leader's will do. */
    private boolean isFirst;

    Borrowing(Network network, NodePool pool) {
        this.network = network;
        this.pool = pool;
    }

    void review(List<Integer> nodesOfHubs) {
        if (pool.admitted().equals(admitted) && nodesOfHubs.equals(dedicated)) {
            return;
        }
        admitted = pool.admitted();
        dedicated = nodesOfHubs;
        List<Integer> latest = Dedication.borrowers(admitted, dedicated);
        Set<Integer> told = Set.copyOf(borrowers.nodes());
        long common = latest.stream().filter(told::contains).count();
        long outdated = told.size() + latest.size() - 2 * common;
        if (outdated > (pool.isLarge() ? latest.size() / NODES_PER_OUTDATED : 0)) {
            isFirst = told.isEmpty() && pool.isLarge();
            borrowers = new Direction.Borrowers(latest);
            digest = borrowers.digest();
            packet = borrowers.toPacket();
        }
    }

    void hear(int node, Report.Status status) {
        boolean isContent = isFirst && status.borrowers() != Direction.Borrowers.NONE.digest();
        if (status.canLend() && status.borrowers() != digest && !isContent) {
            network.toHost(node, packet);
        }
    }
}
