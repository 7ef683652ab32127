package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.protocol.ClusterStatus;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The retention rule deletes no run whose hold the voters may have forgotten, and goes on for all others. */
@Execution(ExecutionMode.CONCURRENT)
class ColdStartTest {
    private static final Duration LONG = Duration.ofDays(90);
    private static final Duration AT_ONCE = Duration.ofMillis(1);

    @TempDir
    Path root;

    @Test
    void aRunThatWasHeldAfterTheBackupStaysThroughAnElectionUntilTheHoldsAreConfirmed() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            cluster.record("held");
            cluster.client.retain(LONG, false);
            Backup backup = backUp(cluster);
            cluster.client.hold("held", "audit");
            cluster.kill(cluster.addresses());
            restore(cluster, backup);
            restartTheLeader(cluster);

            assertThatTheRuleSparesOnlyTheHeldRun(cluster);
        }
    }

    @Test
    void soDoesOneOnMachinesThatHaveJustRunAnOlderBackup() throws Exception {
        Path memory = Files.createDirectory(root.resolve("memory"));
        try (var cluster = new InProcessCluster(root, 3, ClusterConfig.USUAL_DIRECT_UP_TO, memory)) {
            cluster.record("held");
            Backup older = backUp(cluster);
            for (int turn = 0; turn < 5; turn++) {
                restartTheLeader(cluster);
            }
            cluster.client.retain(LONG, false);
            Backup latest = backUp(cluster);
            cluster.client.hold("held", "audit");
            cluster.kill(cluster.addresses());
            Files.move(memory, root.resolve("memory-before-the-reboot"));
            Files.createDirectory(memory);
            restore(cluster, older);
            cluster.awaitSettled(3);
            cluster.kill(cluster.addresses());
            restore(cluster, latest);

            assertThatTheRuleSparesOnlyTheHeldRun(cluster);
        }
    }

    @Test
    void theRuleGoesOnAfterEachMachineHasRebootedInTurn() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            cluster.record("old");
            cluster.client.retain(LONG, false);
            for (int turn = 0; turn < 3; turn++) {
                restartTheLeader(cluster);
            }

            assertThatTheRuleDeletesAll(cluster);
        }
    }

    @Test
    void andAfterAllProcessesHaveRestartedOnMachinesThatStayedUp() throws Exception {
        Path memory = Files.createDirectory(root.resolve("memory"));
        try (var cluster = new InProcessCluster(root, 3, ClusterConfig.USUAL_DIRECT_UP_TO, memory)) {
            cluster.record("old");
            cluster.client.retain(LONG, false);
            cluster.kill(cluster.addresses());
            cluster.start(cluster.addresses());

            assertThatTheRuleDeletesAll(cluster);
        }
    }

    private record Backup(Map<Address, Path> data, Map<Path, byte[]> notes) {}

    private Backup backUp(InProcessCluster cluster) throws Exception {
        var backup = new Backup(new HashMap<>(), new HashMap<>());
        cluster.kill(cluster.addresses());
        for (Address node : cluster.addresses()) {
            backup.data().put(node, cluster.backUp(node));
        }
        try (var notes = Files.newDirectoryStream(root, "progress-*")) {
            for (Path note : notes) {
                backup.notes().put(note, Files.readAllBytes(note));
            }
        }
        cluster.start(cluster.addresses());
        return backup;
    }

    private static void restore(InProcessCluster cluster, Backup backup) throws Exception {
        for (Address node : cluster.addresses()) {
            cluster.restore(node, backup.data().get(node));
        }
        for (var note : backup.notes().entrySet()) {
            Files.write(note.getKey(), note.getValue());
        }
        cluster.start(cluster.addresses());
    }

    private static void assertThatTheRuleSparesOnlyTheHeldRun(InProcessCluster cluster) throws Exception {
        cluster.record("later");
        cluster.client.retain(AT_ONCE, false);
        ClusterStatus swept = cluster.awaitStatus(status -> !cluster.recorded().contains("later"));
        assertThat(cluster.recorded()).containsExactly("held");

        cluster.client.retain(AT_ONCE, false, swept.suspension());
        cluster.awaitStatus(status -> status.runs().isEmpty());
    }

    private static void restartTheLeader(InProcessCluster cluster) throws Exception {
        List<Address> leader = List.of(cluster.awaitSettled(3).leader().address());
        cluster.kill(leader);
        cluster.start(leader);
        cluster.awaitSettled(3);
    }

    private static void assertThatTheRuleDeletesAll(InProcessCluster cluster) {
        cluster.client.retain(AT_ONCE, false);
        assertThat(cluster.awaitStatus(status -> status.runs().isEmpty()).suspension())
                .isZero();
    }
}
