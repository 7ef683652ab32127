package idem.cluster.node;

import static idem.cluster.node.DeletedRunsTest.recover;
import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import idem.cluster.access.Change;
import idem.cluster.access.ChangeLog;
import idem.cluster.index.RecordLog;
import idem.cluster.index.ResultIndex;
import idem.cluster.ledger.Lifecycle;
import idem.cluster.ledger.RunListing;
import idem.cluster.node.disk.DataFolder;
import idem.cluster.node.disk.DiskReader;
import idem.cluster.node.disk.FolderFormat;
import idem.cluster.protocol.DiskContents;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.cluster.recovery.DiskInventory;
import idem.cluster.recovery.FoundRun;
import idem.cluster.store.Folders;
import idem.cluster.transport.Address;
import idem.cluster.transport.Sha256;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A hold of version 0.2.0 outlasts a deletion and that version's releases, whatever the clocks say. The disks here come straight from that version. */
@Execution(ExecutionMode.CONCURRENT)
class HoldsOfVersion020Test {
    private static final long HELD_AT_MS = 1_000;
    private static final long RELEASED_AT_MS = 2_000;

    @TempDir
    Path root;

    @Test
    void aDiskKeepsARunThatItKnowsAsHeld() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            RunStatus run = deleteWhileTheLastDiskIsAway(cluster, HELD_AT_MS);

            cluster.start(cluster.addresses().subList(2, 3));
            awaitTombstoneOnLastDisk(cluster);

            assertThat(lastDisk(cluster).tombstones().cover(run.identity(), cluster.client.latestSerial()))
                    .as("whether the disk must drop the held run")
                    .isFalse();
            cluster.awaitStatus(status -> !status.tombstones().cover(run.identity(), cluster.client.latestSerial()));
            assertRecoveredWhole(cluster);
        }
    }

    @Test
    void soDoesAReadingOfTheDisksBeforeTheyHaveMet() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            deleteWhileTheLastDiskIsAway(cluster, HELD_AT_MS);

            assertThat(runsOnDisks(cluster)).hasSize(1);
        }
    }

    @Test
    void soDoesADiskWhoseLogHasTheTombstoneBeforeItsIndex() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            deleteWhileTheLastDiskIsAway(cluster, HELD_AT_MS);
            cluster.kill(cluster.addresses().subList(0, 2));
            Path replicas =
                    DataFolder.controlIn(cluster.data(cluster.addresses().getLast()));
            Folders.delete(replicas);
            Folders.copy(DataFolder.controlIn(cluster.data(cluster.addresses().getFirst())), replicas);

            assertThat(lastDisk(cluster).tombstones().numbers().contains(1)).isTrue();
            assertThat(runsOnDisks(cluster)).hasSize(1);
        }
    }

    @Test
    @OpenBug(name = "deleted-run-comes-back-held", symptom = "the runs that came back")
    void aRunThatWasReleasedAndDeletedStaysDeleted() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            logRelease(cluster, deleteWhileTheLastDiskIsAway(cluster, HELD_AT_MS));

            assertThat(runsOnDisks(cluster)).as("the runs that came back").isEmpty();
        }
    }

    /** Its disks are the same as if another history had held it again, by a clock that was behind. */
    @Test
    void oneThatComesBackHeldIsListedAndGoesWithItsHold() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            RunStatus run = deleteWhileTheLastDiskIsAway(cluster, HELD_AT_MS);
            logRelease(cluster, run);

            recoverTheLastDiskBeforeTheOthersReturn(cluster);

            assertThat(recover(cluster).doubtfullyHeld())
                    .extracting(RunStatus::identity)
                    .containsExactly(run.identity());
            cluster.client.hold(run.identity(), "");
            assertThat(cluster.client.status().runs()).isEmpty();
        }
    }

    @Test
    void aHoldStandsThoughTheLedgerHasAReleaseOfALaterDate() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            RunStatus run = holdOnTheLastDisk(cluster, HELD_AT_MS);
            var released = new Lifecycle(cluster.client.latestSerial(), "", RELEASED_AT_MS, false);
            cluster.carryOut(
                    new Request.Restore(new RunListing(1, run.identity(), null, null, List.of(), List.of(), released)));

            cluster.start(cluster.addresses().subList(2, 3));

            cluster.awaitStatus(status -> !status.doubtfullyHeld().isEmpty());
            cluster.client.hold(run.identity(), "lawsuit");
            assertThat(cluster.client.status().doubtfullyHeld()).isEmpty();
        }
    }

    @Test
    void soDoesOneThatAnotherHistoryHeldAfterwards() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            logRelease(cluster, deleteWhileTheLastDiskIsAway(cluster, RELEASED_AT_MS + 1));

            recoverTheLastDiskBeforeTheOthersReturn(cluster);

            assertRecoveredWhole(cluster);
        }
    }

    @Test
    void evenIfThatClientsClockWasBehind() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            logRelease(cluster, deleteWhileTheLastDiskIsAway(cluster, RELEASED_AT_MS - 1));

            assertThat(runsOnDisks(cluster)).as("the runs that were held again").hasSize(1);
        }
    }

    private static RunStatus deleteWhileTheLastDiskIsAway(InProcessCluster cluster, long heldThereAtMs)
            throws Exception {
        RunStatus run = holdOnTheLastDisk(cluster, heldThereAtMs);
        cluster.client.delete(run.identity());
        return run;
    }

    private static RunStatus holdOnTheLastDisk(InProcessCluster cluster, long heldThereAtMs) throws Exception {
        LeavingDisksTest.squares(cluster);
        RunStatus run = cluster.awaitSettled(3).runs().getFirst();
        Path index = DataFolder.indexIn(cluster.data(cluster.addresses().getLast()));
        InProcessCluster.await(() -> new ResultIndex(index).knowsEndOf(run.identity()));
        cluster.kill(cluster.addresses().subList(2, 3));
        var held = new Lifecycle(cluster.client.latestSerial(), "audit", heldThereAtMs, false);
        new ResultIndex(index).keep(List.of(new RunListing(1, run.identity(), null, null, List.of(), List.of(), held)));
        return run;
    }

    /** Stops the first two nodes, and leaves them the marks and the lines of version 0.2.0. */
    private static void logRelease(InProcessCluster cluster, RunStatus run) throws IOException {
        List<Address> nodes = cluster.addresses().subList(0, 2);
        cluster.kill(nodes);
        for (Address node : nodes) {
            Path data = cluster.data(node);
            new ChangeLog(RecordLog.in(data.resolve("changes")))
                    .keep(List.of(
                            new Change(1, 1, HELD_AT_MS, "", "", "", "hold run " + run.identity() + " (audit)", "done"),
                            new Change(1, 3, RELEASED_AT_MS, "", "", "", "release run " + run.identity(), "done")));
            for (String copy : List.of("", ".mirror")) {
                Files.move(data.resolve("format-" + FolderFormat.CURRENT + copy), data.resolve("format-7" + copy));
            }
        }
    }

    private static void recoverTheLastDiskBeforeTheOthersReturn(InProcessCluster cluster) throws Exception {
        cluster.start(cluster.addresses().subList(2, 3));
        assertThat(recover(cluster).runs()).extracting(RunStatus::hold).containsExactly("audit");
        cluster.start(cluster.addresses().subList(0, 2));
        awaitTombstoneOnLastDisk(cluster);
    }

    private static void awaitTombstoneOnLastDisk(InProcessCluster cluster) {
        cluster.awaitSettled(3);
        InProcessCluster.await(() -> lastDisk(cluster).tombstones().numbers().contains(1));
    }

    private static void assertRecoveredWhole(InProcessCluster cluster) throws Exception {
        assertThat(recover(cluster).runs()).extracting(RunStatus::hold).containsExactly("audit");
        assertThat(cluster.client.results(1))
                .isNotEmpty()
                .allMatch(result -> Sha256.of(cluster.client.fetch(result)).equals(result.sha256()));
    }

    private static List<FoundRun> runsOnDisks(InProcessCluster cluster) {
        var findings = new DiskInventory();
        cluster.addresses().forEach(node -> findings.add(node.port(), contentsOf(cluster.data(node))));
        return findings.runs();
    }

    private static DiskContents lastDisk(InProcessCluster cluster) {
        return contentsOf(cluster.data(cluster.addresses().getLast()));
    }

    private static DiskContents contentsOf(Path data) {
        try {
            return new DiskReader(data).contents();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
