package idem.cluster.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.client.ClusterClient;
import idem.cluster.store.Folders;
import idem.cluster.transport.Faults;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class LocalClusterTest {
    private static final NodeOptions SMALL = new NodeOptions(96, 1, Faults.NONE, List.of());

    /** Starts a cluster, says where its node is, and waits to be ended. */
    public static final class Parent {
        public static void main(String[] arguments) throws Exception {
            LocalCluster cluster = LocalCluster.start(1, SMALL);
            System.out.println(cluster.node(0).process().orElseThrow().pid());
            System.out.println(cluster.folder());
            Thread.sleep(Duration.ofMinutes(3));
        }
    }

    @Test
    void aWipedNodeReturnsAsAnotherDiskAndClosingEndsEvenAPausedOne() throws Exception {
        List<ProcessHandle> processes;
        Path folder;
        try (LocalCluster cluster = LocalCluster.start(3, SMALL);
                ClusterClient client = ClusterClient.connect(cluster.config())) {
            cluster.node(2).wipe();
            cluster.restart(cluster.node(2));
            while (client.status().nodes().size() < 4) {
                Thread.sleep(20);
            }
            cluster.node(1).pause();
            processes = cluster.nodes().stream()
                    .map(node -> node.process().orElseThrow())
                    .toList();
            folder = cluster.folder();
        }
        assertThat(processes).noneMatch(ProcessHandle::isAlive);
        assertThat(folder).doesNotExist();
    }

    @Test
    void aNodeWarmsUpIfItIsGivenTimeToAndSaysWhenItHas() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(1, SMALL.withHeapMiB(256).withWarmUp(Duration.ofSeconds(1)))) {
            while (cluster.node(0).isWarmingUp()
                    || !Files.readString(cluster.node(0).log()).matches("(?s).*warm(ed)? up.*")) {
                Thread.sleep(20);
            }
            assertThat(cluster.node(0).log()).content().contains("warmed up, on");
        }
    }

    @Test
    void onlyRoomyNodesWithCoresOfTheirOwnWarmUpUnasked() {
        int cores = Runtime.getRuntime().availableProcessors();

        assertThat(SMALL.withHeapMiB(1024).suitWarmingUp(cores)).isTrue();
        assertThat(SMALL.withHeapMiB(1024).suitWarmingUp(cores + 1)).isFalse();
        assertThat(SMALL.suitWarmingUp(1)).isFalse();
    }

    @Test
    void aNodeWhoseJvmCouldChangeAResultDoesNotStart() {
        NodeOptions unsuitable = SMALL.withJvmOptions(List.of("-Djava.util.Arrays.useLegacyMergeSort=true"));

        assertThatThrownBy(() -> LocalCluster.start(1, unsuitable).close())
                .hasMessageContaining("start it without -Djava.util.Arrays.useLegacyMergeSort");
    }

    @Test
    void nodesEndWithAParentThatIsKilled() throws Exception {
        List<String> command = SMALL.javaCommand();
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Parent.class.getName()));
        Process parent = new ProcessBuilder(command).start();
        try {
            ProcessHandle node = ProcessHandle.of(
                            Long.parseLong(parent.inputReader().readLine()))
                    .orElseThrow();
            Path folder = Path.of(parent.inputReader().readLine());
            parent.toHandle().destroyForcibly();
            while (node.info().command().isPresent()) {
                Thread.sleep(10);
            }
            Folders.delete(folder);
        } finally {
            parent.destroyForcibly();
        }
    }
}
