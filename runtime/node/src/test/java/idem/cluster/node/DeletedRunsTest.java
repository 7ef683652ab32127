package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.bugs.OpenBug;
import idem.cluster.consensus.ratis.OfflineVoterReader;
import idem.cluster.index.IndexFollower;
import idem.cluster.index.ResultIndex;
import idem.cluster.ledger.Deletions;
import idem.cluster.ledger.Lifecycle;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.Safeguards;
import idem.cluster.ledger.Tombstones;
import idem.cluster.node.disk.DataFolder;
import idem.cluster.node.disk.DiskReader;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.cluster.recovery.DiskInventory;
import idem.cluster.recovery.Recovery;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.RunSerial;
import idem.cluster.transport.Sha256;
import idem.engine.run.SavedResult;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.FilenameFilter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Neither an old disk nor a recovery brings a deleted run back, or lifts a hold. */
@Execution(ExecutionMode.CONCURRENT)
class DeletedRunsTest {
    @TempDir
    Path root;

    @Test
    void oneDiskThatKnowsOfADeletionAndAHoldOutweighsTwoBackups() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            LeavingDisksTest.squares(cluster);
            List<SavedResult> shared = LeavingDisksTest.squares(cluster);
            List<RunStatus> runs = cluster.client.status().runs();
            List<Address> nodes = cluster.addresses();
            cluster.kill(nodes);
            List<Path> backups = List.of(cluster.backUp(nodes.get(0)), cluster.backUp(nodes.get(1)));
            cluster.start(nodes);
            cluster.awaitSettled(3);

            cluster.client.hold(runs.get(1).identity(), "audit");
            cluster.client.delete(runs.get(0).identity());
            InProcessCluster.await(() -> ResultIndex.read(DataFolder.indexIn(cluster.data(nodes.get(2))))
                    .anyMatch(run -> run.lifecycle().isHeld()));
            cluster.kill(nodes);
            cluster.restore(nodes.get(0), backups.get(0));
            cluster.restore(nodes.get(1), backups.get(1));
            cluster.start(nodes);
            ClusterStatus recovered = recover(cluster);

            assertThat(recovered.runs()).extracting(RunStatus::hold).containsExactly("audit");
            assertThat(recovered.forgotten()).isEmpty();
            assertThat(cluster.client.results(2).stream()
                            .map(cluster.client::fetch)
                            .map(Sha256::of))
                    .containsExactlyInAnyOrderElementsOf(
                            shared.stream().map(SavedResult::sha256).toList());
        }
    }

    @Test
    void aDeletedRunsBytesGoSoonThoughTheyAreNewAndTheDiskHasRoom() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Path copy = LeavingDisksTest.copyOf(
                    LeavingDisksTest.squares(cluster).getFirst(),
                    cluster,
                    cluster.addresses().getFirst());

            cluster.client.delete(cluster.client.status().runs().getFirst().identity());

            InProcessCluster.await(() -> Files.notExists(copy));
        }
    }

    @Test
    void theDisksKnowOfADeletionAndAHoldAsSoonAsTheClientDoes() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            LeavingDisksTest.squares(cluster);
            LeavingDisksTest.squares(cluster);
            List<RunStatus> runs = cluster.client.status().runs();
            var disk = new DiskReader(cluster.data(cluster.addresses().getFirst()));
            var findings = new DiskInventory();
            findings.add(0, disk.contents());

            cluster.client.hold(runs.get(1).identity(), "audit");
            cluster.client.delete(runs.get(0).identity());
            findings.add(1, disk.contents());

            assertThat(findings.runs())
                    .extracting(run -> run.listing().lifecycle().hold())
                    .containsExactly("audit");
        }
    }

    @Test
    void aSoundLogStandsInForADamagedIndexOnceALaterRunWasPlaced() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Tombstones confirmed = deleteHoldAndSafeguard(cluster);
            LeavingDisksTest.squares(cluster);

            assertThat(tombstonesWithoutIndex(cluster)).isEqualTo(confirmed);
        }
    }

    @Test
    void aSoundLogStandsInForADamagedIndexOnceALaterLeaderHasServed() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Tombstones confirmed = deleteHoldAndSafeguard(cluster);
            cluster.kill(cluster.config.founders());
            cluster.start(cluster.config.founders());
            cluster.awaitSettled(1);

            assertThat(tombstonesWithoutIndex(cluster)).isEqualTo(confirmed);
        }
    }

    @Test
    void aRecoveryKeepsWhatOnlyTheLogThatItSetsAsideKnows() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            Tombstones confirmed = deleteHoldAndSafeguard(cluster);
            LeavingDisksTest.squares(cluster);
            List<Address> nodes = cluster.addresses();
            Path data = cluster.data(nodes.getFirst());
            InProcessCluster.await(() -> OfflineVoterReader.readAll(DataFolder.controlIn(data)).stream()
                    .flatMap(replica -> replica.runs().stream())
                    .anyMatch(run -> run.number() == 3));
            cluster.kill(nodes);
            zeroIndexIn(data);
            cluster.start(nodes.subList(0, 1));

            assertThat(recover(cluster).tombstones()).isEqualTo(confirmed);
        }
    }

    @Test
    void aSoundLogStandsInForADamagedIndexAtOnce() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Tombstones confirmed = deleteHoldAndSafeguard(cluster);

            assertThat(tombstonesWithoutIndex(cluster))
                    .as("what the disk knows")
                    .isEqualTo(confirmed);
        }
    }

    @Test
    void aSoundLogStandsInForADamagedIndexAfterTheRuleHasDeleted() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            LeavingDisksTest.squares(cluster);
            cluster.client.retain(Duration.ofMillis(1), false);
            Tombstones listed =
                    cluster.awaitStatus(status -> status.runs().isEmpty()).tombstones();

            Path replicas =
                    DataFolder.controlIn(cluster.data(cluster.addresses().getFirst()));
            InProcessCluster.await(() ->
                    OfflineVoterReader.readAll(replicas).getFirst().tombstones().equals(listed));
        }
    }

    /** The disk is left as that of a leader which logged a deletion, and could not commit it. */
    @Test
    void aDeletionThatMayNotHaveBeenCommittedTakesNoRun() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            LeavingDisksTest.squares(cluster);
            Path data = cluster.data(cluster.addresses().getFirst());
            byte[] index = Files.readAllBytes(DataFolder.indexIn(data));
            String run = cluster.client.status().runs().getFirst().identity();
            cluster.client.delete(run);
            cluster.kill(cluster.config.founders());
            Files.write(DataFolder.indexIn(data), index);
            cutAfterDeletion(cluster.logSegments(cluster.addresses().getFirst()).getFirst(), run);
            assertThat(OfflineVoterReader.readAll(DataFolder.controlIn(data))
                            .getFirst()
                            .runs())
                    .as("the runs at the end of the log")
                    .isEmpty();

            assertThat(new DiskReader(data).contents().tombstones()).isEqualTo(Tombstones.NONE);
        }
    }

    @Test
    void aDiskThatARecoveryMissedRepeatsTheDeletionWhenItReturns() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            LeavingDisksTest.squares(cluster);
            List<Address> nodes = cluster.addresses();
            cluster.kill(nodes);
            Path backup = cluster.backUp(nodes.getFirst());
            cluster.start(nodes);
            cluster.client.delete(cluster.awaitSettled(3).runs().getFirst().identity());
            cluster.kill(nodes);
            cluster.restore(nodes.getFirst(), backup);
            cluster.start(nodes.subList(0, 1));
            assertThat(recover(cluster).runs()).hasSize(1);

            cluster.start(nodes.subList(1, 3));

            cluster.awaitStatus(
                    status -> status.runs().isEmpty() && status.forgotten().isEmpty());
        }
    }

    @Test
    void aDiskThatARecoveryMissedRepeatsAHoldToo() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            LeavingDisksTest.squares(cluster);
            List<Address> nodes = cluster.addresses();
            cluster.kill(nodes);
            Path backup = cluster.backUp(nodes.getFirst());
            cluster.start(nodes);
            String run = cluster.awaitSettled(3).runs().getFirst().identity();
            cluster.client.hold(run, "audit");
            InProcessCluster.await(() -> ResultIndex.read(DataFolder.indexIn(cluster.data(nodes.get(2))))
                    .anyMatch(listing -> listing.lifecycle().isHeld()));
            cluster.kill(nodes);
            cluster.restore(nodes.getFirst(), backup);
            cluster.start(nodes.subList(0, 1));
            assertThat(recover(cluster).runs()).extracting(RunStatus::hold).containsExactly("");

            cluster.start(nodes.subList(1, 3));

            cluster.awaitStatus(status -> status.runs().getFirst().hold().equals("audit"));
            confirm(cluster);
            assertThatThrownBy(() -> cluster.client.delete(run)).hasMessageContaining("is held");
            cluster.client.hold(run, "");
            cluster.client.delete(run);
        }
    }

    @Test
    void aHoldKeepsARunFromADeletionThatARecoveryMissedUntilItIsReleased() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            String run = recoverWithout(cluster, _ -> {}, cluster.client::delete);
            cluster.client.hold(run, "audit");

            cluster.start(cluster.config.founders().subList(1, 3));

            ClusterStatus met = cluster.awaitStatus(status -> status.deleted().contains(1));
            assertThat(met.runs()).extracting(RunStatus::hold).containsExactly("audit");
            cluster.awaitSettled(3);
            cluster.kill(cluster.config.founders().subList(1, 3));
            assertThat(recover(cluster).runs()).extracting(RunStatus::hold).containsExactly("audit");
            assertThat(cluster.client.results(1))
                    .isNotEmpty()
                    .allMatch(result -> Sha256.of(cluster.client.fetch(result)).equals(result.sha256()));
            cluster.client.hold(run, "");
            assertThat(cluster.client.status().runs()).isEmpty();
        }
    }

    @Test
    void aRecoveryThatMissedAHoldDeletesNothingUntilItIsConfirmed() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            String run = recoverWithout(cluster, _ -> {}, identity -> cluster.client.hold(identity, "audit"));

            assertThatThrownBy(() -> cluster.client.delete(run)).hasMessage(Deletions.WHILE_SUSPENDED);

            confirm(cluster);
            cluster.client.delete(run);
            assertThat(cluster.client.status().runs()).isEmpty();
        }
    }

    /** Whoever recovers has no archive, and did not make the hold. */
    @Test
    @OpenBug(name = "recovery-forgets-holds-and-cancels", symptom = "the run's hold")
    void aHoldOutlivesEveryDiskThatKnewIt() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            recoverWithout(cluster, _ -> {}, identity -> cluster.client.hold(identity, "audit"));

            assertThat(cluster.client.status().runs().getFirst().hold())
                    .as("the run's hold")
                    .isEqualTo("audit");
        }
    }

    @Test
    void aHoldThatWasReleasedKeepsNoDeletedRun() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            recoverWithout(cluster, run -> cluster.client.hold(run, "audit"), run -> {
                cluster.client.hold(run, "");
                cluster.client.delete(run);
            });

            cluster.start(cluster.config.founders().subList(1, 3));

            assertThat(cluster.awaitStatus(status -> status.deleted().contains(1))
                            .runs())
                    .isEmpty();
        }
    }

    @Test
    void aDiskThatARecoveryMissedRepeatsARelease() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            recoverWithout(cluster, run -> cluster.client.hold(run, "audit"), run -> cluster.client.hold(run, ""));
            assertThat(cluster.client.status().runs())
                    .extracting(RunStatus::hold)
                    .containsExactly("audit");

            cluster.start(cluster.config.founders().subList(1, 3));

            cluster.awaitStatus(status -> status.runs().getFirst().hold().isEmpty());
        }
    }

    @Test
    void aReleaseLiftsNoHoldThatItDidNotKnowOf() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            String run = recoverWithout(
                    cluster,
                    identity -> cluster.client.hold(identity, "audit"),
                    identity -> cluster.carryOut(new Request.Hold(identity, "")));
            cluster.client.hold(run, "lawsuit");

            cluster.start(cluster.config.founders().subList(1, 3));
            cluster.awaitSettled(3);

            assertThat(recover(cluster).runs()).extracting(RunStatus::hold).containsExactly("lawsuit");
        }
    }

    @Test
    void anOlderDiskBringsNoReleasedHoldBack(@TempDir Path memory) throws Exception {
        try (var cluster = new InProcessCluster(root, 3, ClusterConfig.USUAL_DIRECT_UP_TO, memory)) {
            LeavingDisksTest.squares(cluster);
            String run = cluster.awaitSettled(3).runs().getFirst().identity();
            List<Address> nodes = cluster.config.founders();
            cluster.kill(nodes.subList(0, 1));
            cluster.client.hold(run, "audit");
            InProcessCluster.await(() -> ResultIndex.read(DataFolder.indexIn(cluster.data(nodes.get(2))))
                    .anyMatch(listing -> listing.lifecycle().isHeld()));
            cluster.kill(nodes.subList(2, 3));
            Path held = cluster.backUp(nodes.get(2));
            cluster.start(nodes.subList(2, 3));
            cluster.client.hold(run, "");
            cluster.kill(nodes.subList(1, 3));
            cluster.restore(nodes.get(2), held);
            cluster.start(nodes.subList(0, 1));
            recover(cluster);

            for (int live = 2; live <= 3; live++) {
                cluster.start(nodes.subList(live - 1, live));
                cluster.awaitSettled(live);
                Thread.sleep(IndexFollower.meanGap(3).multipliedBy(3));
            }

            assertThat(cluster.client.status().runs())
                    .extracting(RunStatus::hold)
                    .containsExactly("");
            assertThat(recover(cluster).runs()).extracting(RunStatus::hold).containsExactly("");
        }
    }

    @Test
    void aHoldOfVersion020ThatARecoveryMissedSavesItsRun() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            var unnamed = new Lifecycle(RunSerial.NONE, "audit", 10, false);
            String run = recoverWithout(
                    cluster,
                    _ -> {},
                    identity -> cluster.carryOut(new Request.Restore(
                            new RunListing(1, identity, null, null, List.of(), List.of(), unnamed), null, false)));
            confirm(cluster);
            cluster.client.delete(run);

            cluster.start(cluster.config.founders().subList(1, 3));
            cluster.awaitSettled(3);

            assertThat(recover(cluster).runs()).extracting(RunStatus::hold).containsExactly("audit");
            assertThat(cluster.client.results(1))
                    .isNotEmpty()
                    .allMatch(result -> Sha256.of(cluster.client.fetch(result)).equals(result.sha256()));
        }
    }

    @Test
    void aHoldOrAReleaseThatIsSentAgainLiftsNoLaterHold() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            LeavingDisksTest.squares(cluster);
            String run = cluster.client.status().runs().getFirst().identity();
            var hold = Request.Hold.after(cluster.client.status(), run, "audit");
            cluster.carryOut(hold);
            var release = Request.Hold.after(cluster.client.status(), run, "");
            cluster.carryOut(release);
            assertThat(cluster.client.status().runs().getFirst().hold()).isEmpty();
            cluster.client.hold(run, "lawsuit");

            cluster.carryOut(release);
            assertThatThrownBy(() -> cluster.client.delete(run)).hasMessageContaining("lawsuit");
            cluster.carryOut(hold);
            assertThatThrownBy(() -> cluster.client.delete(run)).hasMessageContaining("lawsuit");

            cluster.client.hold(run, "");
            cluster.client.delete(run);
        }
    }

    @Test
    void theReplicasThatARecoverySetAsideKeepNoDeletedRun() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            String run = recoverWithout(cluster, _ -> {}, _ -> {});
            File data = cluster.data(cluster.config.founders().getFirst()).toFile();
            FilenameFilter fenced = (_, name) -> name.startsWith("fenced-");
            assertThat(data.list(fenced)).isNotEmpty();
            confirm(cluster);

            cluster.client.delete(run);

            InProcessCluster.await(() -> Objects.requireNonNull(data.list(fenced)).length == 0);
        }
    }

    private static Tombstones deleteHoldAndSafeguard(InProcessCluster cluster) throws Exception {
        LeavingDisksTest.squares(cluster);
        LeavingDisksTest.squares(cluster);
        List<RunStatus> runs = cluster.client.status().runs();
        cluster.client.delete(runs.get(0).identity());
        cluster.client.hold(runs.get(1).identity(), "audit");
        cluster.carryOut(new Request.Safeguard(
                new Safeguards(Safeguards.Setting.UNSET, Safeguards.Setting.of("true", 1)), true));
        ClusterStatus status = cluster.client.status();
        assertThat(status.safeguards().confirms()).isTrue();
        return status.tombstones();
    }

    /** Stops the only node, and reads its disk with zeros in place of the index. */
    private static Tombstones tombstonesWithoutIndex(InProcessCluster cluster) throws Exception {
        Path data = cluster.data(cluster.addresses().getFirst());
        cluster.kill(cluster.config.founders());
        zeroIndexIn(data);
        return new DiskReader(data).contents().tombstones();
    }

    /** No later entry has the deleted run's identity. */
    private static void cutAfterDeletion(Path segment, String identity) throws IOException {
        byte[] log = Files.readAllBytes(segment);
        int deletion = new String(log, StandardCharsets.ISO_8859_1).lastIndexOf(identity);
        var rest = new ByteArrayInputStream(log);
        rest.skipNBytes(Long.BYTES);
        while (log.length - rest.available() < deletion) {
            assertThat(LogEntryProto.parseDelimitedFrom(rest).getTerm()).isPositive();
            rest.skipNBytes(Integer.BYTES);
        }
        Files.write(segment, Arrays.copyOf(log, log.length - rest.available()));
    }

    static void zeroIndexIn(Path data) throws IOException {
        Path index = DataFolder.indexIn(data);
        Files.write(index, new byte[Math.toIntExact(Files.size(index))]);
    }

    /** Makes a run, and recovers the first node alone, whose disk has what was done {@code before} but not what was {@code missed}. */
    private static String recoverWithout(InProcessCluster cluster, Consumer<String> before, Consumer<String> missed)
            throws Exception {
        LeavingDisksTest.squares(cluster);
        String run = cluster.awaitSettled(3).runs().getFirst().identity();
        before.accept(run);
        List<Address> first = cluster.config.founders().subList(0, 1);
        cluster.kill(first);
        cluster.client.status();
        missed.accept(run);
        Thread.sleep(IndexFollower.meanGap(3).multipliedBy(3));
        cluster.kill(cluster.config.founders().subList(1, 3));
        cluster.start(first);
        assertThat(recover(cluster).runs()).hasSize(1);
        return run;
    }

    /** Lets runs be deleted again after a recovery. */
    static void confirm(InProcessCluster cluster) {
        cluster.client.retain(Duration.ZERO, false, cluster.client.status().suspension());
    }

    static ClusterStatus recover(InProcessCluster cluster) throws IOException, InterruptedException {
        try (Recovery recovery = Recoveries.survey(cluster.config, List.of())) {
            return recovery.carryOut(0).status();
        }
    }
}
