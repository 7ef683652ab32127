package idem.cluster.local;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.cluster.client.ClusterClient;
import idem.engine.run.Phase;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.io.IOException;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** The stack of a node's process has once ended inside an initializer of the JDK's, which a sound run then needs. */
@EnabledOnOs(OS.LINUX)
class DisabledClassTest {
    private static final NodeOptions SMALL = new NodeOptions(128, 1, null, List.of());

    public interface Task {
        void start();
    }

    public static final class Normalizing implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("text");
            wiring.create(
                            "writer",
                            Task.class,
                            () -> results.publish("text", Normalizer.normalize("²", Normalizer.Form.NFKC)))
                    .start();
        }
    }

    public static final class Afflicted {
        public static void main(String[] arguments) throws IOException {
            if (Path.of(arguments[0], "afflicted").toFile().createNewFile()) {
                var _ = Normalizer.normalize("²", Normalizer.Form.NFC);
                try {
                    normalizeOnTheWayUp();
                } catch (NoClassDefFoundError _) {
                    // That is the damage that was wanted.
                }
            }
            NodeMain.main(new String[] {arguments[0], "0", "1", "false", Lifetime.TIED.name()});
        }

        @SuppressWarnings("InfiniteRecursion")
        private static void normalizeOnTheWayUp() {
            try {
                normalizeOnTheWayUp();
            } catch (StackOverflowError _) {
                var _ = Normalizer.normalize("²", Normalizer.Form.NFKC);
            }
        }
    }

    @Test
    void theNodeRestartsAndTheRunFinishes() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(1, SMALL)) {
            cluster.node(0).kill();
            Path log = cluster.folder().resolve("afflicted.log");
            List<String> command = SMALL.javaCommand();
            command.addAll(List.of("-cp", System.getProperty("java.class.path"), Afflicted.class.getName()));
            command.add(cluster.folder().toString());
            Process node = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(log.toFile())
                    .start();
            try (ClusterClient client = ClusterClient.connect(cluster.config())) {
                var program = Verifier.check(ProgramSource.ofClass(Normalizing.class), MemoryInput.EMPTY);
                var end = client.await(client.submit("sound", program, new byte[1], Map.of()), _ -> {}, _ -> {});

                assertThat(end.phase()).as(end.error()).isEqualTo(Phase.FINISHED);
                assertThat(log).content().contains("the node restarts", "was being initialized");
            } finally {
                node.destroyForcibly().waitFor();
            }
        }
    }
}
