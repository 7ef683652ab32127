package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.transport.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** The leader's disk stops answering, and later answers again. */
class HungDiskTest {
    @TempDir
    Path root;

    /** Opening a named pipe waits for a reader, so this hangs the probe, though no other write. */
    @Test
    void aLeaderWhoseProbeHangsKeepsOutUntilItReturns() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            Address leader = cluster.client.status().leader().address();
            Path probe = cluster.data(leader).resolve("probe");
            Path pipe = root.resolve("pipe");
            run("mkfifo", pipe);
            Files.move(pipe, probe, StandardCopyOption.ATOMIC_MOVE);

            assertItIsReplaced(leader, cluster);

            Files.move(probe, pipe);
            Files.readAllBytes(pipe);
            assertItReturns(cluster);
        }
    }

    /**
     * Hangs every write, and not only the probe's: each node gets a file system of its own, in a file. It is off since
     * it takes root and loop devices; turn it on after a change to how a node notices a hung disk. See
     * journal/nodes-that-half-work.md.
     */
    @Test
    @EnabledIfSystemProperty(named = "idem.fsfreeze", matches = "true")
    void aLeaderWhoseFileSystemIsFrozenKeepsOutUntilItThaws() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            List<Address> nodes = cluster.addresses();
            cluster.kill(nodes);
            try {
                for (Address node : nodes) {
                    Path image = root.resolve("image-" + node.port());
                    run("mkfs.ext4", "-q", "-d", cluster.data(node), image, "256M");
                    run("mount", "-o", "loop", image, cluster.data(node));
                }
                cluster.start(nodes);
                Address leader = cluster.awaitSettled(3).leader().address();
                run("fsfreeze", "--freeze", cluster.data(leader));
                try {
                    assertItIsReplaced(leader, cluster);
                } finally {
                    run("fsfreeze", "--unfreeze", cluster.data(leader));
                }
                assertItReturns(cluster);
            } finally {
                for (Address node : nodes) {
                    run("umount", "--lazy", cluster.data(node));
                }
            }
        }
    }

    private static void assertItIsReplaced(Address leader, InProcessCluster cluster) {
        long startNs = System.nanoTime();
        cluster.record("meanwhile");
        var status = cluster.awaitStatus(now -> now.live().size() == 2);
        assertThat(status.live()).map(NodeRecord::address).doesNotContain(leader);
        assertThat(status.leader().address()).isNotEqualTo(leader);
        assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isLessThan(Duration.ofSeconds(40));
    }

    private static void assertItReturns(InProcessCluster cluster) {
        cluster.awaitStatus(status ->
                status.settled() && status.voters().size() == 3 && status.live().size() == 3);
        assertThat(cluster.recorded()).containsExactly("meanwhile");
    }

    private static void run(Object... words) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        List.of(words).stream().map(Object::toString).toList())
                .redirectErrorStream(true)
                .start();
        List<String> output = process.inputReader().lines().toList();
        assertThat(process.waitFor()).as("%s", output).isZero();
    }
}
