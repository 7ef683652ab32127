package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UndoneDrainTest {
    @TempDir
    Path root;

    @Test
    void anEarlierDiskOfTheNodeDoesNotBringTheDrainBack() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            cluster.awaitSettled(3);
            Address node = cluster.addresses().getLast();
            cluster.client.drain(node, true);
            cluster.kill(List.of(node));
            Path drainedDisk = cluster.backUp(node);
            cluster.wipe(node);
            startAs(3, node, cluster);
            cluster.client.drain(node, false);
            cluster.awaitSettled(3);
            cluster.kill(List.of(node));
            cluster.restore(node, drainedDisk);

            startAs(4, node, cluster);

            assertThat(cluster.client.status().live()).noneMatch(NodeRecord::draining);
        }
    }

    private static void startAs(int number, Address node, InProcessCluster cluster) throws IOException {
        cluster.start(List.of(node));
        cluster.awaitStatus(status -> status.live().stream().anyMatch(live -> live.node() >= number));
    }
}
