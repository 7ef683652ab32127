package idem.cluster.logs;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.DiskReconciliation;
import idem.cluster.ledger.NodeIdentity;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.NodeState;
import idem.cluster.transport.Address;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LogKeepersTest {
    private static final int NODES = 30;

    @Test
    void everyLineOutlivesAllWorkersAndOneServer() {
        LogKeepers keepers = cluster(3, _ -> "");

        for (int disk = 0; disk <= NODES; disk++) {
            assertThat(keepers.of(disk))
                    .hasSize(3)
                    .filteredOn(NodeRecord::isServer)
                    .hasSizeGreaterThan(1);
        }
    }

    @Test
    void everyLineOutlivesAllWorkersAndOneZone() {
        LogKeepers keepers = cluster(12, disk -> disk == 0 ? "small" : "large");

        for (int disk = 0; disk <= NODES; disk++) {
            assertThat(keepers.of(disk))
                    .filteredOn(NodeRecord::isServer)
                    .map(node -> node.who().zone())
                    .contains("small", "large");
        }
    }

    private static LogKeepers cluster(int servers, IntFunction<String> zoneOf) {
        return LogKeepers.among(IntStream.range(0, NODES)
                .mapToObj(disk -> {
                    var who = new NodeIdentity(
                            disk,
                            "f" + disk,
                            new Address("m" + disk, 1),
                            "m" + disk,
                            1,
                            disk >= servers,
                            zoneOf.apply(disk));
                    return new NodeRecord(disk, disk, disk, who, NodeState.LIVE, false, 0, DiskReconciliation.OPEN, 0);
                })
                .toList());
    }
}
