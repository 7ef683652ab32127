package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.store.Disk;
import idem.cluster.transport.Address;
import idem.engine.ports.ClusterScale;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NetworkPriorityTest {
    private static final Address SELF = Address.parse("host-0:7700");

    @Test
    void itIsGivenOnceAndOnlyOnAVoterOfALargeClusterThatHasItsMachineToItself() {
        var priority = new NetworkPriority();

        assertThat(priority.isDue(SELF, List.of(), ClusterScale.LARGE, List.of(), nodesOn(200)))
                .isFalse();
        assertThat(priority.isDue(SELF, List.of(SELF), ClusterScale.LARGE, List.of(), nodesOn(8)))
                .isFalse();
        assertThat(priority.isDue(SELF, List.of(SELF), ClusterScale.SHRUNK, List.of(), nodesOn(200)))
                .isFalse();
        List<Address> founders = List.of(SELF, Address.parse("host-0:7701"));
        assertThat(priority.isDue(SELF, List.of(SELF), ClusterScale.LARGE, founders, nodesOn(200)))
                .isFalse();
        assertThat(priority.isDue(SELF, List.of(SELF), ClusterScale.LARGE, List.of(SELF), nodesOn(200)))
                .isTrue();
        assertThat(priority.isDue(SELF, List.of(SELF), ClusterScale.LARGE, List.of(SELF), nodesOn(200)))
                .isFalse();
    }

    private static List<Disk> nodesOn(int machines) {
        return IntStream.range(0, 200)
                .mapToObj(id -> new Disk(id, Address.parse("host-" + id + ":7700"), "machine" + id % machines))
                .toList();
    }
}
