package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.Address;
import idem.cluster.transport.Faults;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PairLinkTest {
    @TempDir
    Path root;

    @Test
    void twoVotersWhoseLinkIsBrokenGiveAReplicaToANodeThatReachesBoth() throws IOException {
        try (var cluster = new InProcessCluster(root, 2)) {
            cluster.record("before");
            Set<Address> other = Set.of(cluster.addresses().getLast());
            cluster.setFaults(cluster.addresses().getFirst(), Faults.NONE.withCuts(other, other));

            Address third = cluster.newAddress();
            cluster.start(List.of(third));

            cluster.record("after");
            cluster.awaitStatus(status -> status.voters().contains(third));
            assertThat(cluster.recorded()).containsExactly("before", "after");
        }
    }
}
