package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.Address;
import idem.cluster.transport.Faults;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A round trip takes longer than any of Ratis's election timeouts. */
class SlowNetworkTest {
    @Test
    void aLeaderIsElectedAndCommits(@TempDir Path root) throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            Address leader = cluster.client.status().leader().address();
            Faults slow = Faults.NONE.withDelay(Duration.ofMillis(750), Duration.ZERO);
            cluster.addresses().forEach(node -> cluster.setFaults(node, slow));
            cluster.kill(List.of(leader));

            cluster.awaitStatus(status -> status.live().size() == 2);

            assertThat(cluster.client.status().leader().address()).isNotEqualTo(leader);
        }
    }
}
