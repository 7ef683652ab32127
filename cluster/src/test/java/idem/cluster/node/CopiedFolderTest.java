package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A node's data folder turns up at another address. */
@Execution(ExecutionMode.CONCURRENT)
class CopiedFolderTest {
    @TempDir
    Path root;

    @Test
    void aCopyOfALiveNodesFolderIsTurnedAway() throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            ClusterStatus before = cluster.client.status();
            Address original = aFollowerIn(before);
            Address copy = startCopyOf(original, cluster);

            assertThat(cluster.node(copy).refusal())
                    .succeedsWithin(Duration.ofSeconds(30))
                    .asString()
                    .contains("copies of one", original.toString());
            assertThat(cluster.client.status().live())
                    .map(NodeRecord::node)
                    .containsExactlyElementsOf(
                            before.live().stream().map(NodeRecord::node).toList());
        }
    }

    @Test
    void aFolderThatHasMovedKeepsItsDisk() throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            Address old = aFollowerIn(cluster.client.status());
            cluster.kill(List.of(old));
            Address moved = startCopyOf(old, cluster);

            ClusterStatus after = cluster.awaitStatus(
                    status -> status.settled() && status.voters().contains(moved));
            assertThat(after.nodes()).hasSize(3).allMatch(NodeRecord::isLive);
        }
    }

    private static Address startCopyOf(Address original, InProcessCluster cluster) throws IOException {
        Address copy = cluster.newAddress();
        cluster.restore(copy, cluster.backUp(original));
        cluster.start(List.of(copy));
        return copy;
    }

    private static Address aFollowerIn(ClusterStatus status) {
        return status.voters().stream()
                .filter(voter -> !voter.equals(status.leader().address()))
                .findAny()
                .orElseThrow();
    }
}
