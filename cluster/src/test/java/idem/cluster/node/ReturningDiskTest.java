package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import idem.cluster.local.Folders;
import idem.cluster.recovery.Recovery;
import idem.cluster.transport.Address;
import idem.cluster.transport.Era;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A disk returns to a cluster that was restored from a backup. The nodes are real, and may be too slow to show the bug. */
class ReturningDiskTest {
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

            assertKeepsAnswering(cluster);
        }
    }

    /** The returning disk has no seat, and a mark from after the backup. */
    @Test
    void aDiskThatARecoveryDidNotSeeDoesNotHaltTheGroupThatItKept() throws IOException, InterruptedException {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address founder = cluster.addresses().getFirst();
            Path backup = cluster.backUp(founder);
            cluster.kill(List.of(founder));
            cluster.start(List.of(founder));
            cluster.awaitSettled(1);
            cluster.kill(List.of(founder));
            Address returning = cluster.newAddress();
            Path data = cluster.data(returning);
            cluster.restore(returning, cluster.data(founder));
            Files.delete(data.resolve("identity"));
            Files.delete(data.resolve("identity.mirror"));
            Folders.delete(DataFolder.controlIn(data));
            cluster.restore(founder, backup);
            cluster.start(List.of(founder));
            cluster.awaitSettled(1);
            try (Recovery recovery = Recovery.survey(cluster.config, List.of())) {
                recovery.carryOut(0);
            }

            cluster.start(List.of(returning));

            assertThat(cluster.awaitSettled(2).era()).isEqualTo(Era.FIRST);
        }
    }

    private static void assertKeepsAnswering(InProcessCluster cluster) {
        long deadlineNs = System.nanoTime() + TIME_TO_SHOW.toNanos();
        while (System.nanoTime() - deadlineNs < 0) {
            assertThat(cluster.answersWithin(Duration.ofSeconds(5)))
                    .as("a leader answers")
                    .isTrue();
        }
    }
}
