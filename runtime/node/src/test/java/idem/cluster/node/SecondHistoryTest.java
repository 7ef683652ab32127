package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.bugs.OpenBug;
import idem.cluster.client.ClusterClient;
import idem.cluster.consensus.ratis.MirroredFile;
import idem.cluster.ledger.LeaderHistory;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.LedgerPosition;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.cluster.recovery.Recovery;
import idem.cluster.store.Folders;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.Faults;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.RunSerial;
import idem.cluster.transport.Transport;
import idem.engine.wire.RecordCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ways in which real nodes once began, or went on with, a history that lacked a saved run. */
@Execution(ExecutionMode.CONCURRENT)
class SecondHistoryTest {
    /** Longer than a replica takes to close, to find no leader, and to elect itself. */
    private static final Duration LONG_ENOUGH_TO_GO_WRONG = Duration.ofSeconds(7);

    @TempDir
    Path root;

    /** In a pair, the other can't lead without it, so it must then be filled from the start of the log. */
    @Test
    void aFounderWithADiskFromWhenItVotedAloneWaitsForItsPartner() throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address founder = cluster.addresses().getFirst();
            Path backup = cluster.backUp(founder);
            Address partner = cluster.newAddress();
            cluster.start(List.of(partner));
            cluster.awaitSettled(2);
            cluster.record("saved");
            cluster.kill(cluster.addresses());
            cluster.restore(founder, backup);

            cluster.start(List.of(founder));
            assertThat(cluster.answersWithin(LONG_ENOUGH_TO_GO_WRONG)).isFalse();
            cluster.start(List.of(partner));
            assertThat(cluster.recorded()).containsExactly("saved");
            cluster.awaitSettled(2);
        }
    }

    @Test
    void twoOldDisksOfAGroupThatHasGrownToFiveDoNotReviveTheFirstThree() throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            List<Address> founders = cluster.addresses();
            List<Path> backups = List.of(cluster.backUp(founders.get(0)), cluster.backUp(founders.get(1)));
            cluster.kill(founders.subList(2, 3));
            List<Address> later = List.of(cluster.newAddress(), cluster.newAddress(), cluster.newAddress());
            cluster.start(later);
            cluster.awaitSettled(5);
            cluster.record("saved");
            cluster.kill(
                    Stream.concat(founders.stream().limit(2), later.stream()).toList());
            cluster.restore(founders.get(0), backups.get(0));
            cluster.restore(founders.get(1), backups.get(1));

            cluster.start(founders);
            assertThat(cluster.answersWithin(LONG_ENOUGH_TO_GO_WRONG)).isFalse();
            cluster.start(later);
            assertThat(cluster.recorded()).containsExactly("saved");
        }
    }

    @Test
    void oneOfTwoCatchesUpFromAnEmptyDisk() throws IOException {
        try (var cluster = new InProcessCluster(root, 2)) {
            cluster.record("saved");
            List<Address> wiped = cluster.addresses().subList(0, 1);
            cluster.kill(wiped);
            cluster.wipe(wiped.getFirst());
            cluster.start(wiped);

            assertThat(cluster.recorded()).containsExactly("saved");
            cluster.awaitSettled(2);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"control", "control/0-0/00000000-0000-0000-0000-000000000001"})
    void aLoneReplicaWhoseFilesVanishStaysClosed(String files) throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            cluster.record("saved");
            Address node = cluster.addresses().getFirst();
            Files.move(cluster.data(node).resolve(files), root.resolve("vanished"));
            InProcessCluster.await(() -> !(cluster.ask(new Request.SkipRuns(0)) instanceof Reply.Done));

            assertThat(cluster.answersWithin(LONG_ENOUGH_TO_GO_WRONG)).isFalse();
        }
    }

    /** The founder's cluster folder goes back with its data, so nothing on its machine knows that the group has grown. */
    @Test
    void aHistoryThatMeetsADiskFromAnotherHaltsUntilARecoveryHasKeptTheRunsOfBoth() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address founder = cluster.addresses().getFirst();
            Path backup = cluster.backUp(founder);
            List<Address> later = List.of(cluster.newAddress(), cluster.newAddress());
            cluster.start(later);
            cluster.awaitSettled(3);
            cluster.record("first");
            cluster.kill(cluster.addresses());
            cluster.restore(founder, backup);
            restoreTheClustersFolder();
            cluster.start(List.of(founder));
            cluster.record("second");

            cluster.start(later.subList(0, 1));
            InProcessCluster.await(() ->
                    cluster.ask(new Request.Status()) instanceof Reply.NotYet(String why) && why.contains("halted"));
            InProcessCluster.await(() -> cluster.ask(new Request.Watch(1, 0, 0)) instanceof Reply.Refused);
            cluster.start(later.subList(1, 2));
            recover(cluster, later);
            assertThat(cluster.recorded()).containsExactlyInAnyOrder("first", "second");
        }
    }

    @Test
    void aDiskThatMissedTheRecoveryAfterARestoreJoinsAndInterruptsNothing() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            List<Address> restored = cluster.addresses();
            Path backup = cluster.backUp(restored.getFirst());
            List<Address> later = List.of(cluster.newAddress());
            cluster.start(later);
            cluster.awaitSettled(2);
            cluster.record("first");
            cluster.kill(cluster.addresses());
            cluster.restore(restored.getFirst(), backup);
            restoreTheClustersFolder();
            cluster.start(restored);
            cluster.record("second");
            recover(cluster, List.of());

            cluster.start(later);

            assertThat(cluster.awaitSettled(2).generation()).isEqualTo(ClusterGeneration.FIRST);
            recover(cluster, List.of());
            assertThat(cluster.recorded()).containsExactlyInAnyOrder("first", "second");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDiskOfAHistoryThatWasLeftAtARestoreNeverAnswersForTheCluster(boolean recovered) throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            List<Address> founders = abandonAHistory(cluster);
            if (recovered) {
                recover(cluster, List.of());
                // Marks trail by a second. Until then the group halts, as if there had been no recovery.
                InProcessCluster.await(() -> founders.stream()
                        .allMatch(node -> MirroredFile.read(cluster.data(node).resolve("mark"))
                                .map(RecordCodec.of(CommitWatermark.class)::decode)
                                .filter(watermark -> !watermark.recovered().equals(LeaderHistory.Point.START))
                                .isPresent()));
            }
            cluster.record("saved");
            cluster.kill(founders);
            cluster.start(founders.subList(0, 2));
            cluster.start(cluster.addresses().subList(3, 4));
            assertThat(cluster.answersWithin(Duration.ofSeconds(3))).isFalse();
            cluster.start(founders.subList(2, 3));

            AtomicReference<Reply> first = new AtomicReference<>();
            InProcessCluster.await(
                    () -> first.updateAndGet(_ -> cluster.ask(new Request.Status())) instanceof Reply.Status
                            || first.get() instanceof Reply.NotYet);
            if (recovered || first.get() instanceof Reply.Status) {
                assertThat(first.get())
                        .isInstanceOfSatisfying(
                                Reply.Status.class,
                                reply -> assertThat(reply.status().runs())
                                        .extracting(RunStatus::identity)
                                        .contains("saved"));
            }
            cluster.addresses().forEach(node -> cluster.kill(List.of(node)));
        }
    }

    @Test
    void aDiskOfAHistoryThatWasLeftAtARestoreIsNotElectedThoughThereWasNoRecovery() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            List<Address> founders = abandonAHistory(cluster);
            cluster.record("saved");
            cluster.kill(founders);

            startBesideTheAbandonedDisk(cluster, founders);

            InProcessCluster.await(() ->
                    cluster.ask(new Request.Status()) instanceof Reply.NotYet(String why) && why.contains("halted"));
            InProcessCluster.await(
                    () -> cluster.ask(new Request.Listing("saved", RunSerial.NONE, 0)) instanceof Reply.Listed);
        }
    }

    @Test
    void norIsItWhenTheMarksHadYetToHearOfTheRecovery() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            List<Address> founders = abandonAHistory(cluster);
            List<byte[]> watermarks = founders.stream()
                    .map(node -> MirroredFile.read(cluster.data(node).resolve("mark"))
                            .orElseThrow())
                    .toList();
            recover(cluster, List.of());
            cluster.record("saved");
            cluster.kill(founders);
            for (int i = 0; i < founders.size(); i++) {
                MirroredFile.write(cluster.data(founders.get(i)).resolve("mark"), watermarks.get(i));
            }

            startBesideTheAbandonedDisk(cluster, founders);

            assertThat(cluster.awaitSettled(4).runs())
                    .extracting(RunStatus::identity)
                    .containsExactly("saved");
        }
    }

    @Test
    void aCandidateThatLacksTheLeaderOfANodesMarkIsNotHeard() throws IOException {
        try (var cluster = new InProcessCluster(root, 1);
                Transport transport = Transport.client(cluster.config)) {
            InProcessCluster.await(() ->
                    Files.exists(cluster.data(cluster.addresses().getFirst()).resolve("mark")));
            var vote = new Request.Raft("0-0", Request.Raft.Kind.VOTE, new byte[0], Set.of(2L));

            assertThatThrownBy(() -> new Calls(transport)
                            .send(cluster.addresses().getFirst(), vote, Duration.ofMinutes(1))
                            .join())
                    .hasMessageContaining("the candidate lacks entries");
        }
    }

    @Test
    void aRecoveryMakesANewGroupIfTheOneThatItFoundHaltsMeanwhile() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            List<Address> restored = cluster.addresses();
            Path backup = cluster.backUp(restored.getFirst());
            Address later = cluster.newAddress();
            cluster.start(List.of(later));
            cluster.awaitSettled(2);
            cluster.record("later");
            cluster.kill(cluster.addresses());
            cluster.restore(restored.getFirst(), backup);
            restoreTheClustersFolder();
            cluster.start(restored);
            cluster.awaitSettled(1);
            cluster.setFaults(restored.getFirst(), Faults.NONE.withCuts(Set.of(later), Set.of(later)));
            cluster.start(List.of(later));

            try (Recovery recovery = Recoveries.survey(cluster.config, List.of(later))) {
                assertThat(recovery.needsNewGroup()).isFalse();
                cluster.setFaults(restored.getFirst(), Faults.NONE);
                var _ = recovery.carryOut(0);
            }
            assertThat(cluster.recorded()).containsExactly("later");
        }
    }

    @Test
    void aRecoveryTakesInANodeThatWasSilentOnlyAtFirst() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            List<Address> nodes = cluster.addresses();
            cluster.kill(nodes);
            cluster.start(nodes.subList(0, 1));
            var survey = new FutureTask<>(() -> Recoveries.survey(cluster.config, List.of()));
            Thread.startVirtualThread(survey);
            // That is well within the time for which the survey waits for an election.
            assertThat(cluster.answersWithin(Duration.ofSeconds(2))).isFalse();
            cluster.start(nodes.subList(1, 2));

            try (Recovery recovery = survey.get()) {
                assertThat(recovery.survivors().silent()).containsExactly(nodes.get(2));
            }
        }
    }

    @Test
    void aFounderThatMissedARecoveryJoinsThoughItKnowsNoOtherNode() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            List<Address> founder = cluster.addresses();
            List<Address> other = List.of(cluster.newAddress());
            cluster.start(other);
            cluster.awaitSettled(2);
            cluster.kill(founder);
            InProcessCluster.await(() -> !cluster.answersWithin(Duration.ZERO));
            recover(cluster, other);

            cluster.start(founder);

            InProcessCluster.await(() -> cluster.ask(new Request.Status()) instanceof Reply.Status(var status)
                    && status.live().size() == 2);
        }
    }

    @Test
    void theOldVotersAreToldOfARecoveryAtNewAddresses() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            cluster.record("saved");
            Address old = cluster.addresses().getFirst();
            Address other = replaceByACopy(old, cluster);
            recover(cluster, List.of(other));

            cluster.start(List.of(old));

            InProcessCluster.await(() -> Files.exists(cluster.data(old).resolve("era")));
            // It has no port while it changes generations, so it can't be cut off as the closing cluster would do.
            cluster.kill(List.of(old));
        }
    }

    /** One round of them all takes longer than this test waits. */
    @Test
    void theFoundersAreCalledOftenHoweverManyNodesMissedTheRecovery() throws Exception {
        List<Address> missed = FreePorts.onLoopback(300);
        var announcements = new AtomicInteger();
        try (var cluster = new InProcessCluster(root, 1);
                Transport founder = Transport.listen(cluster.config, missed.getFirst(), 1, false)) {
            new Calls(founder).serve(_ -> {
                announcements.incrementAndGet();
                return CompletableFuture.completedFuture(new Reply.Done());
            });

            InProcessCluster.await(() -> cluster.ask(new Request.Unanswered(missed)) instanceof Reply.Done);

            InProcessCluster.await(() -> announcements.get() >= 3);
        }
    }

    /** To the old voter and the client, its return would be just a restart. */
    @Test
    void aCopyIsNotRecoveredWhileTheOldVoterIsSilent() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address old = cluster.addresses().getFirst();
            Address other = replaceByACopy(old, cluster);

            try (Recovery recovery = Recovery.inspect(cluster.config, List.of(other))) {
                assertThatThrownBy(() -> recovery.carryOut(0)).hasMessageEndingWith("--destroyed " + old);
            }
        }
    }

    /** The recovered node is stopped, which to the old voter is the same as a cut. */
    @Test
    @OpenBug(name = "false-destroyed-gives-two-groups", symptom = "the old group serves")
    void aVoterThatWasFalselyNamedAsDestroyedServesNobody() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address old = cluster.addresses().getFirst();
            Address other = replaceByACopy(old, cluster);
            recover(cluster, List.of(other));
            cluster.record("saved by the new group");
            cluster.kill(List.of(other));
            restoreTheClustersFolder();

            cluster.start(List.of(old));

            assertThat(cluster.answersWithin(Duration.ofSeconds(60)))
                    .as("the old group serves")
                    .isFalse();
        }
    }

    /** Otherwise clients would refuse the new group, and take the old one for the later. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRecoveryComesAfterOneWhoseLeadersClockWasAhead(boolean diskKnowsOfIt) throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address old = cluster.addresses().getFirst();
            Address other = cluster.newAddress();
            cluster.record("early");
            cluster.kill(List.of(old));
            Path backup = cluster.backUp(old);
            cluster.start(List.of(old));
            cluster.carryOut(new Request.EndRecovery(
                    Instant.now().plus(Duration.ofDays(1)).toEpochMilli()));
            ClusterStatus earlier = cluster.client.status();
            var seen = LedgerPosition.of(earlier.leaderHistory(), earlier.version());
            cluster.kill(List.of(old));
            Folders.copy(diskKnowsOfIt ? cluster.data(old) : backup, cluster.data(other));
            cluster.start(List.of(other));

            try (Recovery recovery = Recoveries.survey(cluster.config, List.of(other))) {
                recovery.compareWith(diskKnowsOfIt ? List.of() : List.of(seen));

                assertThat(recovery.carryOut(0).status().leaderHistory().recoveredAtMs())
                        .isGreaterThan(seen.recoveredAtMs());
            }
        }
    }

    /** New servers may have taken those addresses since the backup, and be a majority. */
    @Test
    void norWhileAFounderThatWasLostOrRemovedIsSilent() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            List<Address> gone = List.copyOf(cluster.addresses().subList(0, 2));
            Address survivor = cluster.addresses().getLast();
            Address worker = cluster.newAddress();
            cluster.startWorker(worker);
            cluster.awaitSettled(4);
            cluster.kill(List.of(gone.getFirst(), gone.getLast(), worker));
            recover(cluster, List.of());
            cluster.wipe(gone.getLast());
            cluster.start(List.of(gone.getLast()));
            cluster.awaitSettled(2);
            cluster.client.drain(gone.getLast(), true);
            cluster.client.awaitDrained(gone.getLast());
            cluster.client.remove(gone.getLast());
            cluster.kill(List.of(gone.getLast(), survivor));
            Path backup = cluster.backUp(survivor);
            cluster.start(List.of(survivor));
            cluster.record("saved");
            cluster.kill(List.of(survivor));
            cluster.restoreOnlyTheData(survivor, backup);
            cluster.start(List.of(survivor));

            try (Recovery recovery = Recovery.inspect(cluster.config, List.of())) {
                assertThatThrownBy(() -> recovery.carryOut(0))
                        .hasMessageEndingWith("--destroyed " + gone.getFirst() + "," + gone.getLast());
            }
        }
    }

    /** The voters may have changed since the backup, and the later ones may be serving. A worker is never one of them. */
    @Test
    void norIsARestoredGroupWhileAnotherServerIsSilent() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address founder = cluster.addresses().getFirst();
            cluster.startWorker(cluster.newAddress());
            cluster.awaitSettled(2);
            Path backup = cluster.backUp(founder);
            List<Address> later = List.of(cluster.newAddress());
            cluster.start(later);
            cluster.awaitSettled(3);
            cluster.record("saved");
            cluster.kill(cluster.addresses());
            cluster.restoreOnlyTheData(founder, backup);
            cluster.start(List.of(founder));

            try (Recovery recovery = Recovery.inspect(cluster.config, later)) {
                assertThat(recovery.survivors().silent()).hasSize(2);
                assertThatThrownBy(() -> recovery.carryOut(0)).hasMessageEndingWith("--destroyed " + later.getFirst());
            }
        }
    }

    @Test
    void aClientThatKnowsOfARecoveryIsNotServedByANodeThatDoesNot() throws IOException {
        try (var cluster = new InProcessCluster(root, 1);
                var client = ClusterClient.connect(
                        cluster.config.in(ClusterGeneration.FIRST.next()), Duration.ofSeconds(1))) {
            assertThatThrownBy(client::status).hasMessageContaining("has not followed the recovery");
        }
    }

    /** Restores the three founders, and returns them. The disk of a fourth node, which is down, is from after their backup. */
    private List<Address> abandonAHistory(InProcessCluster cluster) throws IOException {
        List<Address> founders = cluster.addresses();
        List<Path> backups = new ArrayList<>();
        for (Address node : founders) {
            backups.add(cluster.backUp(node));
        }
        cluster.start(List.of(cluster.newAddress()));
        // Each restart adds a term, which makes the later disk's log look the most advanced.
        for (int restarts = 0; restarts < 4; restarts++) {
            cluster.awaitSettled(4);
            cluster.record("abandoned " + restarts);
            cluster.kill(cluster.addresses());
            if (restarts < 3) {
                cluster.start(cluster.addresses());
            }
        }
        for (int i = 0; i < founders.size(); i++) {
            cluster.restore(founders.get(i), backups.get(i));
        }
        restoreTheClustersFolder();
        cluster.start(founders);
        cluster.awaitSettled(3);
        return founders;
    }

    private static Address replaceByACopy(Address old, InProcessCluster cluster) throws IOException {
        Address other = cluster.newAddress();
        cluster.kill(List.of(old));
        Folders.copy(cluster.data(old), cluster.data(other));
        cluster.start(List.of(other));
        return other;
    }

    private void restoreTheClustersFolder() throws IOException {
        try (Stream<Path> files = Files.list(root)) {
            files.filter(file -> file.getFileName().toString().matches("(partner|growth)-.*"))
                    .forEach(file -> file.toFile().delete());
        }
    }

    /** The last founder comes last, so that no survey can end without the abandoned disk's having asked. */
    private static void startBesideTheAbandonedDisk(InProcessCluster cluster, List<Address> founders)
            throws IOException {
        cluster.start(founders.subList(0, 2));
        cluster.start(cluster.addresses().subList(3, 4));
        assertThat(cluster.answersWithin(Duration.ofSeconds(3))).isFalse();
        cluster.start(founders.subList(2, 3));
    }

    private static void recover(InProcessCluster cluster, List<Address> others) throws Exception {
        try (Recovery recovery = Recoveries.survey(cluster.config, others)) {
            var _ = recovery.carryOut(0);
        }
    }
}
