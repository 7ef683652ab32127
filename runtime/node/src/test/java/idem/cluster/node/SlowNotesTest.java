package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import idem.cluster.client.ClusterClient;
import idem.cluster.protocol.Request;
import idem.cluster.recovery.Recovery;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A sound group whose notes of progress are late. */
@EnabledOnOs(OS.LINUX)
@Execution(ExecutionMode.CONCURRENT)
class SlowNotesTest {
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    @TempDir
    Path root;

    @Test
    void aRecoveryKeepsIt() throws Exception {
        try (var cluster = new InProcessCluster(root, 1);
                var _ = hangTheNote(cluster);
                Recovery recovery = Recoveries.survey(cluster.config, List.of())) {
            assertThat(recovery.needsNewGroup()).isFalse();
            assertThatThrownBy(() -> recovery.carryOut(0)).hasMessageContaining("note their progress");
        }
    }

    @Test
    void aCommandNamesTheCause() throws Exception {
        try (var cluster = new InProcessCluster(root, 1);
                var client = ClusterClient.connect(cluster.config, PATIENCE);
                var _ = hangTheNote(cluster)) {
            assertThatThrownBy(client::status)
                    .hasMessageContaining("note their progress")
                    .hasMessageNotContaining("no leader");
        }
    }

    @Test
    void aDeletionThatIsNotConfirmedSaysThatItMayHaveBeenMade() throws Exception {
        try (var cluster = new InProcessCluster(root, 1);
                var client = ClusterClient.connect(cluster.config, PATIENCE)) {
            cluster.record("doomed");
            InProcessCluster.await(() -> catchThrowable(client::status) == null);
            try (var _ = hangTheNote(cluster)) {
                assertThatThrownBy(() -> client.delete("doomed")).hasMessageContaining("may have been made");
            }

            InProcessCluster.await(() -> cluster.recorded().isEmpty());
        }
    }

    @Test
    void aCommandOutwaitsFourSlowSyncs() throws Exception {
        try (var cluster = new InProcessCluster(root, 1);
                var client = ClusterClient.connect(cluster.config, PATIENCE)) {
            var status = new FutureTask<>(client::status);
            try (var _ = hangTheNote(cluster)) {
                Thread.startVirtualThread(status);
                Thread.sleep(Duration.ofSeconds(12));
            }
            assertThat(status.get().lastRun()).isEqualTo(7);
        }
    }

    /** Whoever opens a named pipe to read it waits for a writer. */
    private AutoCloseable hangTheNote(InProcessCluster cluster) throws Exception {
        cluster.awaitWatermarks();
        Thread.sleep(Duration.ofSeconds(2));
        Path mirror;
        try (var notes = Files.newDirectoryStream(root, "progress-*.mirror")) {
            mirror = notes.iterator().next();
        }
        Path pipe = root.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Files.move(pipe, mirror, StandardCopyOption.ATOMIC_MOVE);
        assertThat(cluster.ask(new Request.SkipRuns(7))).isNull();
        return () -> {
            try (var _ = new RandomAccessFile(mirror.toFile(), "rw")) {
                Files.delete(mirror);
            }
        };
    }
}
