package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.Address;
import idem.cluster.transport.Service;
import idem.cluster.transport.Transport;
import idem.engine.run.SavedResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MalformedRequestsTest {
    private static final int REQUESTS_PER_SERVICE = 20;

    @TempDir
    Path root;

    @Test
    void randomBytesFromAClientWithTheKeyHarmNoNode() throws Exception {
        try (var cluster = new InProcessCluster(root, 3);
                Transport transport = Transport.client(cluster.config)) {
            List<String> before = hashesOfARun(cluster);
            Random random = new Random(1);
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

            assertThat(hashesOfARun(cluster)).isNotEmpty().isEqualTo(before);
            answers.forEach(answer -> answer.handle((_, _) -> true).join());
            cluster.awaitSettled(3);
            assertThat(hashesOfARun(cluster)).isEqualTo(before);
        }
    }

    private static List<String> hashesOfARun(InProcessCluster cluster) {
        return LeavingDisksTest.squares(cluster).stream()
                .map(SavedResult::sha256)
                .sorted()
                .toList();
    }
}
