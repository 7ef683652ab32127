package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.RunListing;
import idem.cluster.node.disk.DataFolder;
import idem.cluster.node.disk.DiskReader;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.recovery.Recovery;
import idem.cluster.store.Folders;
import idem.cluster.transport.Address;
import idem.cluster.transport.Transport;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A backup is copied over a data folder that was not emptied first, so the newer files stay among the old. */
@Execution(ExecutionMode.CONCURRENT)
class OverwrittenFolderTest {
    @TempDir
    Path root;

    @Test
    void aReplicaWhoseLogEndsBeforeItsSnapshotCountsAsLost() throws IOException {
        try (var cluster = new InProcessCluster(root, 2);
                Transport transport = Transport.client(cluster.config)) {
            List<Address> nodes = cluster.addresses();
            Address victim = nodes.getFirst();
            Path backup = cluster.backUp(victim);
            InProcessCluster.await(() -> hasASnapshotAfterMoreEntries(cluster, victim));
            cluster.record("saved");
            cluster.kill(nodes);
            copyOver(backup, cluster.data(victim));

            cluster.start(List.of(victim));

            Calls calls = new Calls(transport);
            InProcessCluster.await(() -> calls.send(victim, new Request.Survey("0-0", null), Duration.ofSeconds(1))
                    .handle((reply, _) -> reply instanceof Reply.Surveyed(var report, var _) && report == null)
                    .join());
            cluster.start(nodes.subList(1, 2));
            assertThat(cluster.recorded()).containsExactly("saved");
        }
    }

    @Test
    void oldCopiesOfSegmentsHideNoLaterRunFromARecovery() throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            List<Address> nodes = cluster.addresses();
            Path data = cluster.data(nodes.getFirst());
            List<Path> backups = new ArrayList<>();
            for (String run : List.of("a", "b", "c")) {
                backups.addFirst(cluster.backUp(nodes.getFirst()));
                cluster.record(run);
                cluster.kill(nodes);
                cluster.start(nodes);
                cluster.awaitSettled(1);
            }
            cluster.kill(nodes);
            for (Path backup : backups) {
                copyOver(backup, data);
            }
            Files.deleteIfExists(DataFolder.indexIn(data));

            assertThat(new DiskReader(data).contents().runs())
                    .extracting(RunListing::identity)
                    .containsExactlyInAnyOrder("a", "b", "c");
        }
    }

    @Test
    void aFolderThatKeptOnlyItsGenerationJoins() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address founder = cluster.addresses().getFirst();
            Path backup = cluster.backUp(founder);
            cluster.kill(List.of(founder));
            Folders.delete(DataFolder.controlIn(cluster.data(founder)));
            cluster.start(List.of(founder));
            try (Recovery recovery = Recoveries.survey(cluster.config, List.of())) {
                recovery.carryOut(0);
            }
            cluster.start(List.of(cluster.newAddress(), cluster.newAddress()));
            cluster.awaitStatus(status -> status.settled() && status.voters().size() == 3);
            cluster.record("saved");
            cluster.kill(List.of(founder));
            copyOver(backup, cluster.data(founder));

            cluster.start(List.of(founder));

            InProcessCluster.await(() -> {
                assertThat(cluster.node(founder).refusal()).isNotDone();
                return cluster.client.status().live().stream().anyMatch(node -> node.node() >= 3);
            });
            cluster.awaitSettled(3);
            assertThat(cluster.recorded()).containsExactly("saved");
        }
    }

    private static boolean hasASnapshotAfterMoreEntries(InProcessCluster cluster, Address node) {
        for (int entry = 0; entry < 100; entry++) {
            cluster.ask(new Request.SkipRuns(0));
        }
        File[] files = DataFolder.controlIn(cluster.data(node))
                .resolve("0-0/" + new UUID(0, 1) + "/sm")
                .toFile()
                .listFiles((_, name) -> name.endsWith(".md5"));
        return files != null && files.length > 0;
    }

    private static void copyOver(Path backup, Path data) throws IOException {
        try (Stream<Path> paths = Files.walk(backup)) {
            for (Path path : paths.toList()) {
                Path copy = data.resolve(backup.relativize(path));
                if (Files.isDirectory(path)) {
                    Files.createDirectories(copy);
                } else {
                    Files.copy(path, copy, StandardCopyOption.REPLACE_EXISTING);
                }
            }
        }
    }
}
