package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.manifest.InputHasher;
import idem.cluster.client.ClusterClient;
import idem.cluster.node.Node;
import idem.cluster.node.NodeRunner;
import idem.cluster.node.NodeSettings;
import idem.cluster.store.Folders;
import idem.cluster.transport.ClusterConfig;
import idem.verifier.FolderInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A cluster in this JVM, with an archive beside it. */
@Timeout(300)
@Execution(ExecutionMode.CONCURRENT)
abstract class ArchivedClusterFixture {
    @TempDir
    Path folder;

    private final List<NodeRunner> running = new ArrayList<>();

    @AfterEach
    void stopNodes() throws IOException {
        while (!running.isEmpty()) {
            running.removeLast().close();
        }
    }

    String runsOnceRidOf(String name) throws InterruptedException {
        while (idem(0, "runs").contains(name)) {
            Thread.sleep(200);
        }
        return idem(0, "runs");
    }

    /** Shortens the rule through a client that knows of no archive, and lets it take some steps. */
    void assertThatTheRuleKeepsTheRun() throws Exception {
        try (var client = ClusterClient.connect(ClusterConfig.load(cluster()))) {
            client.retain(Duration.ofSeconds(1), true);
            long version = client.status().version();
            while (client.status().version() < version + 4) {
                Thread.sleep(200);
            }
            assertThat(client.status().runs()).hasSize(1);
        }
    }

    void found(int nodes, Object archive) throws IOException {
        idem(0, "cluster", "init", "--nodes", nodes, "--archive", archive);
        startTheFounders(nodes);
    }

    void startTheFounders(int nodes) throws IOException {
        ClusterConfig config = ClusterConfig.load(cluster());
        for (int node = 0; node < nodes; node++) {
            Node.format(config, config.founders().get(node), machines().resolve("data" + node));
            start(node);
        }
    }

    void start(int... nodes) throws IOException {
        ClusterConfig config = ClusterConfig.load(cluster());
        for (int node : nodes) {
            running.add(NodeRunner.start(new NodeSettings(
                    config,
                    config.founders().get(node),
                    "machine" + node,
                    machines().resolve("data" + node),
                    1,
                    false,
                    false)));
        }
    }

    void backUp() throws IOException {
        stopNodes();
        Folders.copy(machines(), folder.resolve("backup"));
    }

    /** Leaves only the archive to notice. */
    void restore() throws IOException {
        restoreTheMachines();
        Backups.becomeANewClient(cluster());
    }

    void restoreTheMachines() throws IOException {
        stopNodes();
        Folders.delete(machines());
        Files.move(folder.resolve("backup"), machines());
        start(0, 1, 2);
    }

    SortedMap<String, String> hashes(String results) {
        return InputHasher.hash(new FolderInput(folder.resolve(results)));
    }

    Path machines() {
        return folder.resolve("machines");
    }

    Path cluster() {
        return machines().resolve("cluster");
    }

    Path archive() {
        return folder.resolve("archive");
    }

    String idem(int exitCode, Object... arguments) {
        Invocation done = Invocation.of(Stream.concat(Stream.of(arguments), Stream.of("--cluster=" + cluster()))
                .toArray());
        assertThat(done.exitCode()).as(done.toString()).isEqualTo(exitCode);
        return done.out() + done.err();
    }
}
