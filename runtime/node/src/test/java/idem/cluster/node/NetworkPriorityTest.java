package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.store.Disk;
import idem.cluster.transport.Address;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NetworkPriorityTest {
    private static final Address SELF = Address.parse("host-0:7700");

    @Test
    void itIsGivenOnceAndOnlyOnAVoterAmongManyMachines() {
        var priority = new NetworkPriority();

        assertThat(priority.isDue(SELF, List.of(), nodesOn(200))).isFalse();
        assertThat(priority.isDue(SELF, List.of(SELF), nodesOn(8))).isFalse();
        assertThat(priority.isDue(SELF, List.of(SELF), nodesOn(200))).isTrue();
        assertThat(priority.isDue(SELF, List.of(SELF), nodesOn(200))).isFalse();
    }

    private static List<Disk> nodesOn(int machines) {
        return IntStream.range(0, 200)
                .mapToObj(id -> new Disk(id, Address.parse("host-" + id + ":7700"), "machine" + id % machines))
                .toList();
    }
}
