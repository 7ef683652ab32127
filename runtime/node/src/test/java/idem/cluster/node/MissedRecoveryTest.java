package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.node.disk.DataFolder;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** An old group has a recovered node in reach, which has no leader, and whose folder names none of the old voters. */
@Execution(ExecutionMode.CONCURRENT)
class MissedRecoveryTest {
    @TempDir
    Path root;

    @Test
    void votersThatStartAgainCallItBeforeTheyServe() throws IOException {
        try (var cluster = new InProcessCluster(root, 4)) {
            List<Address> old = loseTheFifth(cluster);
            cluster.kill(old);

            try (NodeRunner _ = startTheFifthAsRecovered(cluster)) {
                cluster.start(old);

                assertThat(cluster.answersWithin(Duration.ofSeconds(10))).isFalse();
            }
        }
    }

    @Test
    void votersThatRanOnKeepCallingIt() throws Exception {
        try (var cluster = new InProcessCluster(root, 4)) {
            List<Address> old = loseTheFifth(cluster);
            cluster.kill(old);
            cluster.start(old);
            cluster.client.status();
            // By then nothing that was meant for the fifth is still being sent again.
            Thread.sleep(Duration.ofSeconds(10));

            try (NodeRunner _ = startTheFifthAsRecovered(cluster)) {
                InProcessCluster.await(() -> old.stream()
                                .filter(node -> Files.exists(cluster.data(node).resolve("era")))
                                .count()
                        >= old.size() / 2);

                assertThat(cluster.answersWithin(Duration.ofSeconds(5))).isFalse();
            }
        }
    }

    /** Adds a fifth voter, stops it, and returns the other four once they vote without it. */
    private static List<Address> loseTheFifth(InProcessCluster cluster) throws IOException {
        cluster.start(List.of(cluster.newAddress()));
        cluster.awaitSettled(5);
        cluster.kill(cluster.addresses().subList(4, 5));
        return cluster.awaitStatus(status -> status.voters().size() == 4 && status.groupIsWhole())
                .voters();
    }

    private static NodeRunner startTheFifthAsRecovered(InProcessCluster cluster) throws IOException {
        Address fifth = cluster.addresses().getLast();
        try (var data = new DataFolder(cluster.data(fifth), cluster.config)) {
            data.enter(ClusterGeneration.FIRST.next());
            data.joined(1);
        }
        var recovered = new ClusterConfig(cluster.config.id(), List.of(fifth), null, ClusterConfig.USUAL_DIRECT_UP_TO);
        return NodeRunner.start(
                new NodeSettings(recovered, fifth, fifth.toString(), cluster.data(fifth), 1, false, false));
    }
}
