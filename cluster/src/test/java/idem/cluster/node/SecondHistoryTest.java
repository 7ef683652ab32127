package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.client.ClusterClient;
import idem.cluster.local.Folders;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.recovery.Recovery;
import idem.cluster.transport.Address;
import idem.cluster.transport.Era;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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
    /** Longer than a seat takes to close, to find no leader, and to elect itself. */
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
    void aLoneSeatWhoseFilesVanishStaysClosed(String files) throws IOException {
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
            try (Stream<Path> files = Files.list(root)) {
                files.filter(file -> file.getFileName().toString().matches("(partner|growth)-.*"))
                        .forEach(file -> file.toFile().delete());
            }
            cluster.start(List.of(founder));
            cluster.record("second");

            cluster.start(later.subList(0, 1));
            InProcessCluster.await(() ->
                    cluster.ask(new Request.Status()) instanceof Reply.NotYet(String why) && why.contains("halted"));
            InProcessCluster.await(() -> cluster.ask(new Request.Watch(1, 0, 0)) instanceof Reply.Refused);
            cluster.start(later.subList(1, 2));
            try (Recovery recovery = Recovery.survey(cluster.config, later)) {
                var _ = recovery.carryOut(0);
            }
            assertThat(cluster.recorded()).containsExactlyInAnyOrder("first", "second");
        }
    }

    @Test
    void theOldVotersAreToldOfARecoveryAtNewAddresses() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            cluster.record("saved");
            Address old = cluster.addresses().getFirst();
            Address other = cluster.newAddress();
            cluster.kill(List.of(old));
            Folders.copy(cluster.data(old), cluster.data(other));
            cluster.start(List.of(other));
            try (Recovery recovery = Recovery.survey(cluster.config, List.of(other))) {
                var _ = recovery.carryOut(0);
            }

            cluster.start(List.of(old));

            InProcessCluster.await(() -> Files.exists(cluster.data(old).resolve("era")));
            // It has no port while it changes eras, so it can't be cut off as the closing cluster would do.
            cluster.kill(List.of(old));
        }
    }

    @Test
    void aClientThatKnowsOfARecoveryIsNotServedByANodeThatDoesNot() throws IOException {
        try (var cluster = new InProcessCluster(root, 1);
                var client = ClusterClient.connect(cluster.config.in(Era.FIRST.next()), Duration.ofSeconds(1))) {
            assertThatThrownBy(client::status).hasMessageContaining("has not followed the recovery");
        }
    }
}
