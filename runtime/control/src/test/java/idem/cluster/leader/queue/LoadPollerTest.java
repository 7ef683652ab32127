package idem.cluster.leader.queue;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeIdentity;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.protocol.Load;
import idem.cluster.transport.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadPollerTest {
    private static final List<NodeRecord> NODES = Ledger.EMPTY
            .apply(join(1, false))
            .apply(join(2, false))
            .apply(join(3, true))
            .roster()
            .disks();

    @Test
    void idleNodesForTwinsAreNoRoomForOrdinaryRuns() {
        assertThat(LoadPoller.sum(NODES, List.of(new Load(5, 100), new Load(7, 90), new Load(1, 0))))
                .isEqualTo(new Load(7, 95));
    }

    @Test
    void norAreIdleOrdinaryNodesRoomForTwins() {
        assertThat(LoadPoller.sum(NODES, List.of(new Load(1, 10), new Load(1, 10), new Load(9, 100))))
                .isEqualTo(new Load(9, 100));
    }

    private static Entry join(int number, boolean twin) {
        String name = "host" + number;
        return new Entry.Join(new NodeIdentity(number, name, new Address(name, 7700), name, 1, false, "", twin, ""));
    }
}
