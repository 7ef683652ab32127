package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import idem.cluster.consensus.ratis.MirroredFile;
import idem.cluster.consensus.ratis.VoterFolders;
import idem.cluster.node.disk.DataFolder;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.recovery.Recovery;
import idem.cluster.store.Folders;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.FreePorts;
import idem.engine.wire.RecordCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk returns to a cluster that was restored from a backup. The nodes are real, and may be too slow to show the bug. */
class ReturningDiskTest {
    private static final Duration TIME_TO_SHOW = Duration.ofSeconds(10);

    /** The slowest nodes have met by then. A test that fails does not wait for it. */
    private static final Duration TIME_TO_BE_SURE = Duration.ofMinutes(2);

    @TempDir
    Path root;

    /** The backup is from before a recovery, which the returning node had followed. */
    @Test
    void aDiskOfAGenerationThatHasNoGroupDoesNotStopAWorkingCluster() throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address returning = cluster.newAddress();
            try (var data = new DataFolder(cluster.data(returning), cluster.config)) {
                data.enter(ClusterGeneration.FIRST.next());
            }

            cluster.start(List.of(returning));

            assertKeepsAnswering(cluster, TIME_TO_SHOW);
        }
    }

    /** Nothing on the restored side knows of the recovery, so it is no different from an old group that must end. */
    @Test
    @OpenBug(name = "later-era-disk-stops-a-restored-cluster", symptom = "a leader answers")
    void norDoesOneOfAGenerationWhoseGroupHasGone() throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address returning = cluster.newAddress();
            try (var data = new DataFolder(cluster.data(returning), cluster.config)) {
                data.enter(ClusterGeneration.FIRST.next());
                data.joined(1);
            }

            cluster.start(List.of(returning));

            assertKeepsAnswering(cluster, TIME_TO_BE_SURE);
        }
    }

    /** The returning disk has no replica, and a mark from after the backup. */
    @Test
    void aDiskThatARecoveryDidNotSeeDoesNotHaltTheGroupThatItKept() throws IOException, InterruptedException {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address founder = cluster.addresses().getFirst();
            Path backup = cluster.backUp(founder);
            cluster.kill(List.of(founder));
            cluster.start(List.of(founder));
            cluster.awaitSettled(1);
            cluster.kill(List.of(founder));
            Address returning = cluster.newAddress();
            Path data = cluster.data(returning);
            cluster.restore(returning, cluster.data(founder));
            Files.delete(data.resolve("identity"));
            Files.delete(data.resolve("identity.mirror"));
            Folders.delete(DataFolder.controlIn(data));
            cluster.restore(founder, backup);
            cluster.start(List.of(founder));
            cluster.awaitSettled(1);
            try (Recovery recovery = Recoveries.survey(cluster.config, List.of())) {
                recovery.carryOut(0);
            }

            cluster.start(List.of(returning));

            assertThat(cluster.awaitSettled(2).generation()).isEqualTo(ClusterGeneration.FIRST);
        }
    }

    /**
     * The returning disk has no replica, and knows of a recovery after the backup, at a higher version than the group's. Only
     * one that came after the restore can have given the disk's history up.
     */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDiskWithARecoveryOfItsOwnHaltsTheGroupOnlyIfThatHasHadNoneSince(boolean since) throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address returning = restoreBehindARecoveredDisk(cluster, false, false);
            if (since) {
                recover(cluster);
            }

            cluster.start(List.of(returning));

            if (since) {
                assertThat(cluster.awaitSettled(2).generation()).isEqualTo(ClusterGeneration.FIRST);
            } else {
                InProcessCluster.await(() -> cluster.ask(new Request.Status()) instanceof Reply.NotYet(String why)
                        && why.contains("halted"));
            }
        }
    }

    @Test
    void norDoesItHaltARecoveredGroupIfItHasLostItsRecordOfLeaders() throws Exception {
        returnWithoutARecordOfLeaders(false, false);
    }

    @Test
    void norIfItsNoteOfProgressStillNamesThem() throws Exception {
        returnWithoutARecordOfLeaders(true, true);
    }

    @Test
    void evenIfItsOwnRecoveryCameUnderALaterLeader() throws Exception {
        returnWithoutARecordOfLeaders(true, false);
    }

    @Test
    @OpenBug(name = "returning-disk-halts-with-a-wrong-clock", symptom = "halted")
    void andOnAClockThatWasAhead() throws Exception {
        returnWithoutARecordOfLeaders(true, false, Duration.ofDays(1));
    }

    private void returnWithoutARecordOfLeaders(boolean electsAfterBackup, boolean hasNote) throws Exception {
        returnWithoutARecordOfLeaders(electsAfterBackup, hasNote, Duration.ZERO);
    }

    private void returnWithoutARecordOfLeaders(boolean electsAfterBackup, boolean hasNote, Duration ahead)
            throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address returning = restoreBehindARecoveredDisk(cluster, electsAfterBackup, hasNote);
            recover(cluster);
            MirroredFile.delete(cluster.data(returning).resolve("leaders"));
            Path mark = cluster.data(returning).resolve("mark");
            CommitWatermark own = VoterFolders.watermarkIn(mark);
            MirroredFile.write(
                    mark,
                    RecordCodec.of(CommitWatermark.class)
                            .encode(new CommitWatermark(
                                    own.log(),
                                    own.nonce(),
                                    own.version(),
                                    own.recovered(),
                                    own.recoveredAtMs() + ahead.toMillis())));

            cluster.start(List.of(returning));

            InProcessCluster.await(() -> {
                Reply reply = cluster.ask(new Request.Status());
                if (reply instanceof Reply.NotYet(String why)) {
                    assertThat(why).doesNotContain("halted");
                }
                return reply instanceof Reply.Status(ClusterStatus status)
                        && status.settled()
                        && status.live().size() == 2;
            });
        }
    }

    /** The operator's copy of the cluster's folder is from before the recovery too, and the node's is not. */
    @Test
    @Timeout(240)
    void aDiskThatIsRestoredFromBeforeARecoveryStaysInTheLaterGeneration() throws Exception {
        Path nodes = root.resolve("nodes");
        Address address = FreePorts.onLoopback(1).getFirst();
        Path data = root.resolve("data");
        Node.format(ClusterConfig.create(nodes, List.of(address), false), address, data);
        Folders.copy(nodes, root.resolve("operators"));
        Folders.copy(data, root.resolve("backup"));
        Folders.delete(data.resolve("control"));
        ClusterConfig first = ClusterConfig.load(root.resolve("operators"));

        for (int generation = 1; generation <= 2; generation++) {
            try (NodeRunner _ = NodeRunner.start(
                            new NodeSettings(ClusterConfig.load(nodes), address, "only", data, 1, false, false));
                    Recovery recovery = Recoveries.survey(first, List.of())) {
                assertThat(recovery.carryOut(0).status().generation().number()).isEqualTo(generation);
                while (ClusterConfig.load(nodes).generation().number() < generation) {
                    Thread.sleep(50);
                }
            }
            Folders.delete(data);
            Folders.copy(root.resolve("backup"), data);
        }
    }

    /** Restores the founder from before its second recovery, and returns the address of a stopped disk that knows of that. */
    private Address restoreBehindARecoveredDisk(InProcessCluster cluster, boolean electsAfterBackup, boolean hasNote)
            throws Exception {
        List<Address> founder = cluster.addresses();
        recover(cluster);
        Path backup = cluster.backUp(founder.getFirst());
        if (electsAfterBackup) {
            cluster.kill(founder);
            cluster.start(founder);
        }
        for (int run = 0; run < 20; run++) {
            cluster.record("abandoned " + run);
        }
        recover(cluster);
        Address returning = cluster.newAddress();
        awaitRecoveredWatermark(cluster.data(founder.getFirst()));
        cluster.kill(founder);
        cluster.restore(returning, cluster.data(founder.getFirst()));
        if (hasNote) {
            String note = "progress-mark-0-0-127.0.0.1_";
            MirroredFile.move(root.resolve(note + founder.getFirst().port()), root.resolve(note + returning.port()));
        }
        MirroredFile.delete(cluster.data(returning).resolve("identity"));
        Folders.delete(DataFolder.controlIn(cluster.data(returning)));
        cluster.restore(founder.getFirst(), backup);
        cluster.start(founder);
        cluster.awaitSettled(1);
        return returning;
    }

    private static void recover(InProcessCluster cluster) throws IOException, InterruptedException {
        try (Recovery recovery = Recoveries.survey(cluster.config, List.of())) {
            recovery.carryOut(0);
        }
    }

    private static void awaitRecoveredWatermark(Path data) {
        InProcessCluster.await(() -> MirroredFile.read(data.resolve("mark"))
                .map(RecordCodec.of(CommitWatermark.class)::decode)
                .filter(watermark -> watermark.recovered().version() > 20)
                .isPresent());
    }

    private static void assertKeepsAnswering(InProcessCluster cluster, Duration time) {
        long deadlineNs = System.nanoTime() + time.toNanos();
        while (System.nanoTime() - deadlineNs < 0) {
            assertThat(cluster.answersWithin(Duration.ofSeconds(5)))
                    .as("a leader answers")
                    .isTrue();
        }
    }
}
