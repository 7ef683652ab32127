package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import idem.cluster.index.IndexFollower;
import idem.cluster.index.ResultIndex;
import idem.cluster.node.disk.DataFolder;
import idem.cluster.store.Folders;
import idem.cluster.transport.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A disk that has lost a run's record keeps its blobs only as long as they may be those of a run that the cluster has forgotten. */
@Execution(ExecutionMode.CONCURRENT)
class DamagedIndexTest {
    @TempDir
    Path root;

    @Test
    void aRunThatWasDeletedWhileItsRecordWasLostIsGivenUp() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            String hash = LeavingDisksTest.squares(cluster).getFirst().sha256();
            List<Address> first = cluster.addresses().subList(0, 1);
            Path data = cluster.data(first.getFirst());
            awaitIndexed(data);
            cluster.kill(first);
            DeletedRunsTest.zeroIndexIn(data);
            cluster.client.delete(cluster.client.status().runs().getFirst().identity());
            assertThat(keeps(data, hash)).isTrue();

            cluster.start(first);

            InProcessCluster.await(() -> !keeps(data, hash));
        }
    }

    @Test
    void butNotOneThatARecoveryHasForgotten() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            List<Address> nodes = cluster.addresses();
            cluster.kill(nodes.subList(0, 1));
            String hash = LeavingDisksTest.squares(cluster).getFirst().sha256();
            Path data = cluster.data(nodes.get(1));
            awaitIndexed(data);
            cluster.kill(nodes.subList(1, 3));
            DeletedRunsTest.zeroIndexIn(data);
            cluster.start(nodes.subList(0, 1));
            DeletedRunsTest.recover(cluster);

            cluster.start(nodes.subList(1, 2));
            cluster.awaitSettled(2);
            cluster.record("later");
            awaitIndexed(data);

            assertThat(keeps(data, hash)).isTrue();
        }
    }

    @Test
    @OpenBug(name = "deleted-data-stays-on-disk", symptom = "whether the deleted result is kept")
    void aDeletedRunIsGivenUpThoughTheDamageMeetsARecoveryFirst() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            String hash = LeavingDisksTest.squares(cluster).getFirst().sha256();
            List<Address> nodes = cluster.addresses();
            Path data = cluster.data(nodes.getFirst());
            awaitIndexed(data);
            cluster.kill(nodes.subList(0, 1));
            DeletedRunsTest.zeroIndexIn(data);
            // A replica would name the run's blobs again, but a disk that does not vote has none.
            Folders.delete(DataFolder.controlIn(data));
            cluster.client.delete(cluster.client.status().runs().getFirst().identity());
            cluster.kill(nodes.subList(1, 2));
            assertThat(DeletedRunsTest.recover(cluster).runs()).isEmpty();

            cluster.start(nodes.subList(0, 2));
            cluster.awaitSettled(3);
            cluster.record("later");
            awaitIndexed(data);

            assertThat(keeps(data, hash))
                    .as("whether the deleted result is kept")
                    .isFalse();
        }
    }

    private static void awaitIndexed(Path data) throws InterruptedException {
        InProcessCluster.await(() -> ResultIndex.read(DataFolder.indexIn(data)).anyMatch(run -> run.stop() != null));
        Thread.sleep(IndexFollower.meanGap(3).multipliedBy(5));
    }

    private static boolean keeps(Path data, String hash) {
        try {
            return DataFolder.openIndexIn(data).names(hash);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
