package idem.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.DiskReconciliation;
import idem.cluster.ledger.NodeIdentity;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.NodeState;
import idem.cluster.transport.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GridPositionsTest {
    private final List<NodeRecord> disks = new ArrayList<>(
            IntStream.range(0, 100).mapToObj(i -> disk(i, i, NodeState.LIVE)).toList());
    private final List<Address> before = GridPositions.of(disks);

    @Test
    void nobodyMovesWhenANodeDiesIsWipedIsRemovedOrJoins() {
        disks.set(3, disk(3, 3, NodeState.SUSPECTED));
        disks.set(5, disk(5, 5, NodeState.REPLACED));
        disks.add(disk(100, 5, NodeState.LIVE));
        disks.set(7, disk(7, 7, NodeState.REMOVED));
        disks.add(disk(101, 100, NodeState.LIVE));
        assertThat(GridPositions.of(disks)).hasSize(101).startsWith(before.toArray(Address[]::new));
    }

    @Test
    void manyVacatedPlacesAreClosedUpTogether() {
        IntStream.range(0, 40).forEach(i -> disks.set(i, disk(i, i, NodeState.REMOVED)));
        assertThat(GridPositions.of(disks)).isEqualTo(before.subList(32, 100));
    }

    private static NodeRecord disk(int number, int host, NodeState standing) {
        NodeIdentity who =
                new NodeIdentity(number, "folder" + number, new Address("host" + host, 7000), "host" + host, 1);
        return new NodeRecord(number, number, number, who, standing, false, 0, DiskReconciliation.OPEN, number);
    }
}
