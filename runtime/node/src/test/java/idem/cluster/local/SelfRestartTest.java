package idem.cluster.local;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.client.ClusterClient;
import idem.cluster.transport.ClusterConfig;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Something in a node's process, which the node can't reach, takes what the node needs. It does so in one life only. */
@EnabledOnOs(OS.LINUX)
@Execution(ExecutionMode.CONCURRENT)
class SelfRestartTest {
    private static final NodeOptions SMALL = new NodeOptions(128, 1, null, List.of());

    enum Loss {
        HEAP,
        REPLICAS_LOCK,
        FOLDER_OF_UPLOADS
    }

    public static final class Afflicted {
        private static volatile Object[] kept = {};

        public static void main(String[] arguments) throws IOException {
            Path cluster = Path.of(arguments[0]);
            if (cluster.resolve("afflicted").toFile().createNewFile()) {
                switch (Loss.valueOf(arguments[1])) {
                    case HEAP -> {
                        Path listening = NodeFiles.of(cluster, 0).listening();
                        Files.delete(listening);
                        Thread.ofPlatform().start(() -> eatTheHeapOnce(listening));
                    }
                    case FOLDER_OF_UPLOADS ->
                        deleteOnceOpened(NodeFiles.of(cluster, 0).data().resolve("blobs/uploads"));
                    case REPLICAS_LOCK ->
                        lockTheReplica(NodeFiles.of(cluster, 0).data());
                }
            }
            NodeMain.main(new String[] {arguments[0], "0", "1", "false", Lifetime.TIED.name(), "true"});
        }

        private static void eatTheHeapOnce(Path listening) {
            while (!Files.exists(listening)) {
                Thread.yield();
            }
            while (true) {
                try {
                    kept = new Object[] {kept, new byte[100]};
                } catch (OutOfMemoryError _) {
                    // It tries again, as a thread does whose every allocation just succeeds.
                }
            }
        }

        /** The folder can't be deleted until the node has opened it, and cleared it out. */
        private static void deleteOnceOpened(Path uploads) throws IOException {
            Files.createFile(Files.createDirectories(uploads).resolve("abandoned"));
            Thread.ofPlatform().start(() -> {
                while (!uploads.toFile().delete()) {
                    Thread.yield();
                }
            });
        }

        private static void lockTheReplica(Path data) throws IOException {
            try (Stream<Path> storage = Files.find(data, 4, (path, _) -> path.endsWith("current"))) {
                Path lock = storage.findAny().orElseThrow().resolveSibling("in_use.lock");
                kept = new Object[] {
                    FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE)
                            .lock()
                };
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void theNodeRestartsInTheSameProcess(Loss loss) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(1, SMALL)) {
            cluster.node(0).kill();
            Path log = cluster.folder().resolve("afflicted.log");
            List<String> command = SMALL.javaCommand();
            command.addAll(List.of("-cp", System.getProperty("java.class.path"), Afflicted.class.getName()));
            command.addAll(List.of(cluster.folder().toString(), loss.name()));
            Process node = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(log.toFile())
                    .start();
            try {
                for (int i = 0; i < 900 && !Files.readString(log).contains("the node restarts"); i++) {
                    Thread.sleep(100);
                }
                assertThat(log).content().contains("the node restarts");
                assertItAnswers(cluster.config());
                assertThat(node.isAlive()).isTrue();
            } finally {
                node.destroyForcibly().waitFor();
            }
        }
    }

    private static void assertItAnswers(ClusterConfig config) throws IOException {
        try (ClusterClient client = ClusterClient.connect(config, Duration.ofSeconds(60))) {
            assertThat(client.awaitMembers(1).nodes()).hasSize(1);
        }
    }
}
