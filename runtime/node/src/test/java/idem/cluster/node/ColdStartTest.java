package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.protocol.ClusterStatus;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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
            List<Address> nodes = cluster.addresses();
            cluster.record("held");
            cluster.client.retain(LONG, false);
            cluster.kill(nodes);
            List<Path> backups =
                    List.of(cluster.backUp(nodes.get(0)), cluster.backUp(nodes.get(1)), cluster.backUp(nodes.get(2)));
            cluster.start(nodes);
            cluster.client.hold("held", "audit");
            cluster.kill(nodes);
            for (int node = 0; node < nodes.size(); node++) {
                cluster.restore(nodes.get(node), backups.get(node));
            }
            cluster.start(nodes);
            restartTheLeader(cluster);

            cluster.record("later");
            cluster.client.retain(AT_ONCE, false);
            ClusterStatus swept =
                    cluster.awaitStatus(status -> !cluster.recorded().contains("later"));
            assertThat(cluster.recorded()).containsExactly("held");

            cluster.client.retain(AT_ONCE, false, swept.suspension());
            cluster.awaitStatus(status -> status.runs().isEmpty());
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
