package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import idem.cluster.local.Folders;
import idem.cluster.recovery.Recovery;
import idem.cluster.transport.Address;
import idem.cluster.transport.Era;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Disks that return to a cluster that was restored from backups. The nodes are real, and may be too slow to show it. */
class OpenBackupBugsTest {
    private static final Duration TIME_TO_SHOW = Duration.ofSeconds(10);

    @TempDir
    Path root;

    /** The backup is from before a recovery, which the returning node had followed. */
    @Test
    @OpenBug(name = "later-era-disk-stops-a-restored-cluster", symptom = "a leader answers", sometimes = true)
    void aDiskOfAnEraThatHasNoGroupDoesNotStopAWorkingCluster() throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address returning = cluster.newAddress();
            try (var data = new DataFolder(cluster.data(returning), cluster.config)) {
                data.enter(Era.FIRST.next());
            }

            cluster.start(List.of(returning));

            long deadlineNs = System.nanoTime() + TIME_TO_SHOW.toNanos();
            while (System.nanoTime() - deadlineNs < 0) {
                assertThat(cluster.answersWithin(Duration.ofSeconds(5)))
                        .as("a leader answers")
                        .isTrue();
            }
        }
    }

    @Test
    @OpenBug(name = "original-disk-turned-away-by-its-backup", symptom = "are copies of one", sometimes = true)
    void aDiskThatHasMoreThanItsBackupIsLetIn() throws IOException, InterruptedException {
        try (var cluster = new InProcessCluster(root, 1)) {
            List<Address> founder = cluster.addresses();
            Path backup = cluster.backUp(founder.getFirst());
            cluster.client.await(RunsTest.submit(cluster, LostGroupTest.Squares.class), _ -> {}, _ -> {});
            cluster.kill(founder);
            Address original = cluster.newAddress();
            cluster.restore(original, cluster.data(founder.getFirst()));
            cluster.restore(founder.getFirst(), backup);
            Folders.delete(DataFolder.controlIn(cluster.data(founder.getFirst())));
            cluster.start(founder);
            try (Recovery recovery = Recovery.survey(cluster.config, List.of())) {
                recovery.carryOut(0);
            }
            cluster.awaitSettled(1);

            cluster.start(List.of(original));

            CompletableFuture<String> refusal = cluster.node(original).refusal().copy();
            assertThat(refusal.completeOnTimeout("", TIME_TO_SHOW.toSeconds(), TimeUnit.SECONDS)
                            .join())
                    .isEmpty();
        }
    }
}
