package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Faults;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Service;
import idem.cluster.transport.Transport;
import idem.engine.run.SavedResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MalformedRequestsTest {
    private static final int REQUESTS_PER_SERVICE = 20;
    private static final Faults POOR_LINKS =
            Faults.NONE.withDelay(Duration.ofMillis(2), Duration.ofMillis(3)).withResets(0.5);

    @TempDir
    Path root;

    @Test
    void randomBytesFromAClientWithTheKeyHarmNoNode() throws Exception {
        try (var cluster = new InProcessCluster(root, 3);
                Transport transport = Transport.client(cluster.config)) {
            List<String> before = hashesOfARun(cluster);
            List<CompletableFuture<?>> answers = sendNonsense(cluster, transport, new Random(1));

            assertThat(hashesOfARun(cluster)).isNotEmpty().isEqualTo(before);
            answers.forEach(answer -> answer.handle((_, _) -> true).join());
            cluster.awaitSettled(3);
            assertThat(hashesOfARun(cluster)).isEqualTo(before);
        }
    }

    @Test
    void norOverTlsWhileLinksAndNodesFail() throws Exception {
        ClusterConfig config = ClusterConfig.create(root.resolve("cluster"), FreePorts.onLoopback(3), true);
        try (var cluster = new InProcessCluster(root, config, null);
                Transport transport = Transport.client(config)) {
            List<String> before = hashesOfARun(cluster);
            Set<Address> all = Set.copyOf(cluster.addresses());
            Random random = new Random(1);
            List<CompletableFuture<?>> answers = new ArrayList<>();
            Runnable runAmidNonsense = () -> {
                answers.addAll(sendNonsense(cluster, transport, random));
                assertThat(hashesOfARun(cluster)).isNotEmpty().isEqualTo(before);
            };

            all.forEach(node -> cluster.setFaults(node, POOR_LINKS));
            runAmidNonsense.run();

            cluster.setFaults(cluster.awaitSettled(3).leader().address(), POOR_LINKS.withCuts(all, all));
            runAmidNonsense.run();
            all.forEach(node -> cluster.setFaults(node, Faults.NONE));

            List<Address> leader = List.of(cluster.awaitSettled(3).leader().address());
            cluster.kill(leader);
            runAmidNonsense.run();
            cluster.start(leader);
            runAmidNonsense.run();

            answers.forEach(answer -> answer.handle((_, _) -> true).join());
            cluster.awaitSettled(3);
            assertThat(hashesOfARun(cluster)).isEqualTo(before);
        }
    }

    private static List<CompletableFuture<?>> sendNonsense(
            InProcessCluster cluster, Transport transport, Random random) {
        List<CompletableFuture<?>> answers = new ArrayList<>();
        for (Address node : cluster.addresses()) {
            for (Service service : Service.values()) {
                for (int i = 0; service != Service.FAULTS && i < REQUESTS_PER_SERVICE; i++) {
                    byte[] nonsense = new byte[random.nextInt(200)];
                    random.nextBytes(nonsense);
                    answers.add(transport.request(node, service, nonsense, Duration.ofSeconds(2)));
                }
            }
        }
        return answers;
    }

    private static List<String> hashesOfARun(InProcessCluster cluster) {
        return LeavingDisksTest.squares(cluster).stream()
                .map(SavedResult::sha256)
                .sorted()
                .toList();
    }
}
