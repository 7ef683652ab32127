package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.transport.Address;
import idem.engine.run.SavedResult;
import java.io.IOException;
import java.nio.file.Files;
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

    /** The ledger names the results, so only the disks can tell that no other has them. */
    @Test
    void aCopyThatHasTheLastCopiesOfResultsJoinsAsANewDisk() throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            List<Address> first = cluster.addresses();
            List<SavedResult> results = LeavingDisksTest.squares(cluster);
            cluster.kill(first);
            Address copy = cluster.newAddress();
            cluster.restore(copy, cluster.backUp(first.getFirst()));
            for (SavedResult result : results) {
                Files.delete(LeavingDisksTest.copyOf(result, cluster, first.getFirst()));
            }
            cluster.start(first);
            cluster.awaitSettled(1);

            cluster.start(List.of(copy));

            assertThat(cluster.awaitSettled(2).nodes()).hasSize(2);
            InProcessCluster.await(() -> results.stream()
                    .allMatch(result -> Files.exists(LeavingDisksTest.copyOf(result, cluster, first.getFirst()))));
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
