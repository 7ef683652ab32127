package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.client.KnownNodes;
import idem.cluster.transport.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The only founder has lost its data and its notes, and a node that joined later has not. */
class SecondFoundingTest {
    @TempDir
    Path root;

    @Test
    void theFounderLearnsFromThatNodeThatTheClusterHasBegun(@TempDir Path state) throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address founder = growAndWipeTheFounder(cluster);
            NodeSettings settings = new NodeSettings(
                            cluster.config, founder, "founder", cluster.data(founder), 1, false, false)
                    .withState(state);
            assertThat(Node.clusterHasBegun(settings)).isFalse();

            new KnownNodes(state, cluster.config).add(cluster.addresses());

            assertThat(Node.clusterHasBegun(settings)).isTrue();
        }
    }

    @Test
    void aSecondClusterThatMeetsThatNodeServesNobodyUntilARecovery() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address founder = growAndWipeTheFounder(cluster);
            List<Address> later = cluster.addresses().subList(1, 2);
            cluster.kill(later);
            Node.format(cluster.config, founder, cluster.data(founder));
            cluster.start(List.of(founder));
            cluster.awaitSettled(1);

            startUntilRefused(later, cluster);
            assertThat(cluster.answersWithin(Duration.ofSeconds(3))).isFalse();

            DeletedRunsTest.recover(cluster);
            startUntilRefused(later, cluster);
            assertThat(cluster.recorded()).isEmpty();
        }
    }

    private static void startUntilRefused(List<Address> node, InProcessCluster cluster) throws IOException {
        cluster.start(node);
        assertThat(cluster.node(node.getFirst()).refusal())
                .succeedsWithin(Duration.ofMinutes(1))
                .asString()
                .contains("founded again");
        cluster.kill(node);
    }

    private Address growAndWipeTheFounder(InProcessCluster cluster) throws IOException {
        Address founder = cluster.addresses().getFirst();
        cluster.start(List.of(cluster.newAddress()));
        cluster.awaitSettled(2);
        cluster.kill(List.of(founder));
        cluster.wipe(founder);
        try (var notes = Files.newDirectoryStream(root, "partner-*")) {
            for (Path note : notes) {
                Files.delete(note);
            }
        }
        return founder;
    }
}
