package idem.cluster.local;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.client.ClusterClient;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node's standard error is a pipe that is full, and that nobody reads. */
class BlockedLogTest {
    private static final NodeOptions SMALL = new NodeOptions(128, 1, null, List.of());

    public static final class Gagged {
        public static void main(String[] arguments) throws InterruptedException {
            var _ = Thread.ofPlatform().daemon().start(Gagged::fillThePipe).join(Duration.ofMillis(500));
            NodeMain.main(new String[] {arguments[0], "0", "1", "false", Lifetime.TIED.name(), "true"});
        }

        private static void fillThePipe() {
            try {
                new FileOutputStream(FileDescriptor.err).write(new byte[4 << 20]);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    @Test
    void theNodeLeadsAllTheSame() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(1, SMALL)) {
            cluster.node(0).kill();
            List<String> command = SMALL.javaCommand();
            command.addAll(List.of("-cp", System.getProperty("java.class.path"), Gagged.class.getName()));
            command.add(cluster.folder().toString());
            Process node = new ProcessBuilder(command).start();
            try (ClusterClient client = ClusterClient.connect(cluster.config())) {
                assertThat(client.awaitMembers(1).live()).hasSize(1);
            } finally {
                node.destroyForcibly().waitFor();
            }
        }
    }
}
