package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import idem.cluster.local.ProcessSplit;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A server as {@code ./idem node} starts it, first as one process and then as two. */
class LaunchedServerTest {
    @TempDir
    Path root;

    @Test
    void aServerGoesFromOneProcessToTwoAndBackWithItsResults() throws Exception {
        assumeTrue(ProcessSplit.suitsMachine(512, 2, List.of()));
        Path idem = Launcher.copy(NoisyJvmTest.PROJECT, root);
        String address = FreePorts.onLoopback(1).getFirst().toString();
        assertThat(ask("cluster", "init", address).exitCode()).isZero();
        int runs = 0;
        for (String option : List.of("--processes=1", "--warm-up=0", "--allow-faults")) {
            var builder = new ProcessBuilder(
                            idem.toString(), "node", "--address", address, "--data=data", "--found", option)
                    .directory(root.toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(root.resolve("log").toFile());
            builder.environment()
                    .putAll(Map.of(
                            "JAVA_HOME", System.getProperty("java.home"),
                            "IDEM_CLUSTER", "cluster",
                            "IDEM_JAVA_OPTS", "-Xmx560m -XX:ActiveProcessorCount=2"));
            Process node = builder.start();
            try {
                while (node.isAlive() && ask("status").exitCode() != 0) {
                    Thread.sleep(100);
                }
                assertThat(ask("submit", "hello").exitCode())
                        .as(Files.readString(root.resolve("log")))
                        .isZero();
                runs++;
                assertThat(ask("results", "1", "--out", root.resolve("out" + runs))
                                .exitCode())
                        .isZero();
                assertThat(ask("status").out()).contains("1 of 1 nodes are live");
                assertThat(ask("status", "--json").out()).contains("\"processes\":" + (runs == 2 ? 2 : 1));
                List<ProcessHandle> children = node.children().toList();

                node.toHandle().destroy();

                assertThat(node.waitFor()).isEqualTo(143);
                for (ProcessHandle child : children) {
                    while (child.info().commandLine().isPresent()) {
                        Thread.sleep(10);
                    }
                }
            } finally {
                node.destroyForcibly().waitFor();
            }
        }
        assertThat(root.resolve("data/worker")).doesNotExist();
    }

    private static boolean isSplit(int founders, int place) {
        List<Address> addresses = IntStream.range(0, founders)
                .mapToObj(each -> Address.loopback(each + 1))
                .toList();
        return ProcessSplit.suitsCluster(ClusterConfig.onLoopback(addresses), Address.loopback(place + 1));
    }

    @Test
    void onlyLikelyVotersWithRoomAreSplit() {
        assertThat(isSplit(3, 7)).isTrue();
        assertThat(isSplit(64, 4)).isTrue();
        assertThat(isSplit(64, 5)).isFalse();
        assertThat(isSplit(500, 0)).isFalse();
        assertThat(ProcessSplit.suitsMachine(512, 1, List.of())).isFalse();
        assertThat(ProcessSplit.suitsMachine(256, 2, List.of())).isFalse();
        assertThat(ProcessSplit.suitsMachine(Integer.MAX_VALUE, 2, List.of())).isFalse();
        assertThat(ProcessSplit.suitsMachine(512, 2, List.of("-javaagent:exporter.jar=9404")))
                .isFalse();
    }

    private Invocation ask(Object... words) {
        return Invocation.of(Stream.concat(Stream.of(words), Stream.of("--cluster", root.resolve("cluster")))
                .toArray());
    }
}
