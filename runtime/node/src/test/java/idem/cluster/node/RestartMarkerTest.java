package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.consensus.CachedHardState;
import idem.cluster.consensus.ratis.RestartMarkerFile;
import idem.cluster.node.disk.DataFolder;
import idem.cluster.recovery.Recovery;
import idem.cluster.recovery.UnfencedServersException;
import idem.cluster.store.Folders;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.Faults;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Real nodes that restart on machines which stay up. */
@Execution(ExecutionMode.CONCURRENT)
class RestartMarkerTest {
    /** Longer than a replica takes to give up on its survey and to be elected. */
    private static final Duration LONG_ENOUGH_TO_GO_WRONG = Duration.ofSeconds(10);

    /** Longer than a recovery takes to notice that a node has stopped answering. */
    private static final Duration SEEN_TO_BE_GONE = Duration.ofSeconds(3);

    @TempDir
    Path root;

    @TempDir
    Path memory;

    @ParameterizedTest
    @CsvSource({"3, 0", "3, 1", "5, 0", "5, 1"})
    void aMajorityThatRestartsQuicklyGoesOnWithoutTheRest(int voters, int keptRunning) throws IOException {
        try (var cluster = found(voters)) {
            cluster.record("saved");
            cluster.kill(cluster.addresses().subList(keptRunning, voters));

            startAtOnce(cluster, cluster.addresses().subList(keptRunning, voters / 2 + 1));

            assertThat(cluster.recorded()).containsExactly("saved");
        }
    }

    /** The disks have all that the leases promise, by terms and positions, but never knew the leader that those name. */
    @Test
    void aLeaseOpensNoReplicaOfAnotherHistory() throws IOException {
        try (var cluster = found(3)) {
            cluster.record("abandoned");
            cluster.kill(cluster.addresses());
            List<Address> restored = cluster.addresses().subList(0, 2);
            for (Address node : restored) {
                var file = new RestartMarkerFile(memory, cluster.config, node, ClusterGeneration.FIRST);
                CachedHardState last = file.readCachedHardState();
                file.write(new CachedHardState(last.floors(), last.nonce() + 1, last.renewedNs()));
            }

            startAtOnce(cluster, restored);

            assertThat(cluster.answersWithin(LONG_ENOUGH_TO_GO_WRONG)).isFalse();
        }
    }

    /** Either of the two that held the run may have been the leader, whose promise is its own copy. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOldDiskDoesNotHelpToElectALogWithoutWhatItHadConfirmed(boolean ofLeader) throws IOException {
        try (var cluster = found(3)) {
            Address leader = cluster.client.status().leader().address();
            List<Address> followers = cluster.addresses().stream()
                    .filter(node -> !node.equals(leader))
                    .toList();
            Address behind = followers.getFirst();
            Address old = ofLeader ? leader : followers.getLast();
            Address sound = ofLeader ? followers.getLast() : leader;
            Path backup = cluster.backUp(old);
            Set<Address> all = Set.copyOf(cluster.addresses());
            cluster.setFaults(behind, Faults.NONE.withCuts(all, all));
            cluster.record("saved");
            cluster.kill(List.of(old, sound));
            cluster.restore(old, backup);
            cluster.setFaults(behind, Faults.NONE);

            startAtOnce(cluster, List.of(old));
            assertThat(cluster.answersWithin(LONG_ENOUGH_TO_GO_WRONG)).isFalse();
            cluster.start(List.of(sound));
            assertThat(cluster.recorded()).containsExactly("saved");
        }
    }

    @Test
    void aFounderKnowsOfItsGrowthThoughTheClustersFolderWentBackWithItsData() throws IOException {
        try (var cluster = found(1)) {
            List<Address> founder = cluster.addresses();
            Path backup = cluster.backUp(founder.getFirst());
            List<Address> later = List.of(cluster.newAddress(), cluster.newAddress());
            cluster.start(later);
            cluster.awaitSettled(3);
            cluster.record("saved");
            cluster.kill(cluster.addresses());
            cluster.restore(founder.getFirst(), backup);
            try (Stream<Path> files = Files.list(root)) {
                files.filter(file -> file.getFileName().toString().matches("(partner|growth)-.*"))
                        .forEach(file -> file.toFile().delete());
            }

            cluster.start(founder);
            assertThat(cluster.answersWithin(LONG_ENOUGH_TO_GO_WRONG)).isFalse();
            cluster.start(later);
            assertThat(cluster.recorded()).containsExactly("saved");
        }
    }

    @Test
    void votersThatWereAllDownDoNotReviveAGroupThatWasRecoveredWithoutThem() throws Exception {
        try (var cluster = found(3)) {
            List<Address> down = recoverFromTheThirdAndStopIt(cluster);

            cluster.start(down);

            assertThat(cluster.answersWithin(LONG_ENOUGH_TO_GO_WRONG)).isFalse();
        }
    }

    /** Their leases are kept fresh, as if their machines had been frozen, with all their clocks. To them, the third voter has merely died. */
    @Test
    void aMajorityThatIsOnlySuspendedIsNotRecoveredWithout() throws Exception {
        try (var cluster = found(3)) {
            cluster.record("saved");
            List<Address> suspended = cluster.addresses().subList(0, 2);
            cluster.kill(suspended);
            InProcessCluster.await(() -> !cluster.answersWithin(Duration.ZERO));
            try (Recovery recovery = Recovery.inspect(cluster.config, List.of())) {
                recovery.countAsDestroyed(suspended.subList(0, 1));

                assertThatThrownBy(() -> recovery.carryOut(0))
                        .isInstanceOf(UnfencedServersException.class)
                        .hasMessageContaining("since " + suspended.getLast() + " did not answer");
            }

            startAtOnce(cluster, suspended);

            assertThat(cluster.awaitSettled(3).generation()).isEqualTo(ClusterGeneration.FIRST);
            assertThat(cluster.recorded()).containsExactly("saved");
        }
    }

    @Test
    void aVoterThatWasDownStandsInBesideOneThatKeptRunning() throws Exception {
        try (var cluster = found(3)) {
            List<Address> nodes = cluster.addresses();
            cluster.record("before");
            cluster.kill(nodes.subList(0, 1));
            cluster.record("meanwhile");
            Thread.sleep(CachedHardState.LENGTH);
            cluster.kill(nodes.subList(2, 3));

            cluster.start(nodes.subList(0, 1));

            cluster.awaitStatus(_ -> true);
            assertThat(cluster.recorded()).containsExactly("before", "meanwhile");
        }
    }

    @Test
    void aVoterThatWasDownServesNobodyBesideAnotherThatWasCutOff() throws Exception {
        try (var cluster = found(3)) {
            cluster.record("saved");
            List<Address> nodes = cluster.addresses();
            Set<Address> all = Set.copyOf(nodes);
            cluster.kill(nodes.subList(0, 1));
            cluster.setFaults(nodes.get(1), Faults.NONE.withCuts(all, all));
            InProcessCluster.await(() -> !cluster.answersWithin(Duration.ZERO));
            // No recovery is quicker. For all that the two can tell, the third goes through one meanwhile.
            Thread.sleep(CachedHardState.LENGTH);
            cluster.kill(nodes.subList(2, 3));
            cluster.setFaults(nodes.get(1), Faults.NONE);

            cluster.start(nodes.subList(0, 1));

            assertThat(cluster.answersWithin(LONG_ENOUGH_TO_GO_WRONG)).isFalse();
            cluster.start(nodes.subList(2, 3));
            cluster.awaitSettled(3);
            assertThat(cluster.recorded()).containsExactly("saved");
        }
    }

    @Test
    void aVoterThatWasDownServesNobodyBesideAnotherThatHasRestarted() throws Exception {
        try (var cluster = found(3)) {
            cluster.record("saved");
            List<Address> nodes = cluster.addresses();
            cluster.kill(nodes.subList(0, 2));
            // No recovery is quicker. For all that the two can tell, the third goes through one meanwhile.
            Thread.sleep(CachedHardState.LENGTH);
            cluster.kill(nodes.subList(2, 3));

            cluster.start(nodes.subList(0, 2));

            assertThat(cluster.answersWithin(LONG_ENOUGH_TO_GO_WRONG)).isFalse();
            cluster.start(nodes.subList(2, 3));
            cluster.awaitSettled(3);
            assertThat(cluster.recorded()).containsExactly("saved");
        }
    }

    @Test
    void aRecoveryOutlastsTheLeasesOfVotersThatCameAndWentMeanwhile() throws Exception {
        try (var cluster = found(5)) {
            List<Address> nodes = cluster.addresses();
            List<Address> flickering = nodes.subList(0, 3);
            cluster.kill(nodes.subList(0, 4));
            InProcessCluster.await(() -> !cluster.answersWithin(Duration.ZERO));
            try (Recovery recovery = Recoveries.survey(cluster.config, List.of())) {
                startAtOnce(cluster, flickering);
                InProcessCluster.await(() -> cluster.answersWithin(Duration.ZERO));
                cluster.kill(flickering);
                Thread.sleep(SEEN_TO_BE_GONE);
                var _ = recovery.carryOut(0);
            }
            cluster.kill(nodes.subList(4, 5));

            cluster.start(flickering);

            assertThat(cluster.answersWithin(LONG_ENOUGH_TO_GO_WRONG)).isFalse();
        }
    }

    /** The restart marker of the earlier generation went when the node left that. */
    @Test
    void aMachineThatStaysUpDoesNotGoBackToBeforeARecovery() throws Exception {
        try (var cluster = found(1)) {
            List<Address> nodes = cluster.addresses();
            cluster.record("early");
            cluster.kill(nodes);
            Path backup = cluster.backUp(nodes.getFirst());
            Folders.delete(DataFolder.controlIn(cluster.data(nodes.getFirst())));
            cluster.start(nodes);
            var _ = DeletedRunsTest.recover(cluster);
            cluster.record("saved");
            cluster.kill(nodes);

            cluster.restore(nodes.getFirst(), backup);
            cluster.start(nodes);

            assertThat(cluster.answersWithin(LONG_ENOUGH_TO_GO_WRONG)).isFalse();
            assertThat(DeletedRunsTest.recover(cluster).runs()).hasSize(1);
        }
    }

    /** Returns the other two voters, which are down. */
    private static List<Address> recoverFromTheThirdAndStopIt(InProcessCluster cluster) throws Exception {
        List<Address> down = cluster.addresses().subList(0, 2);
        cluster.kill(down);
        InProcessCluster.await(() -> !cluster.answersWithin(Duration.ZERO));
        try (Recovery recovery = Recoveries.survey(cluster.config, List.of())) {
            var _ = recovery.carryOut(0);
        }
        cluster.record("saved");
        cluster.kill(cluster.addresses().subList(2, 3));
        return down;
    }

    /** Starts nodes as if they had only just stopped, however slow this machine is. */
    private void startAtOnce(InProcessCluster cluster, List<Address> nodes) throws IOException {
        for (Address node : nodes) {
            var file = new RestartMarkerFile(memory, cluster.config, node, ClusterGeneration.FIRST);
            CachedHardState last = file.readCachedHardState();
            file.write(new CachedHardState(last.floors(), last.nonce(), System.nanoTime()));
            cluster.start(List.of(node));
        }
    }

    private InProcessCluster found(int founders) throws IOException {
        return new InProcessCluster(root, founders, ClusterConfig.USUAL_DIRECT_UP_TO, memory);
    }
}
