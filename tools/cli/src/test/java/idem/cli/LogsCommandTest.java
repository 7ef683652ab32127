package idem.cli;

import static idem.cli.JammedCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.local.LocalCluster;
import idem.cluster.local.LocalNode;
import idem.cluster.local.NodeOptions;
import idem.cluster.transport.Address;
import idem.samples.Talker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class LogsCommandTest {
    private static final long ENDLESS = Integer.MAX_VALUE;

    @TempDir
    Path folder;

    private Path jar;

    @BeforeEach
    void pack() throws IOException {
        jar = folder.resolve("talker.jar");
        Jars.pack(Path.of("target/test-classes"), "idem/samples/Talker", jar);
    }

    @Test
    void eachLineComesOnceThoughItsNodeIsKilledAndOutlivesTheRunAndARestart() throws Exception {
        try (LocalCluster cluster = start(3)) {
            submit(cluster, ENDLESS, 20_000_000, "--detach");
            var followed = CompletableFuture.supplyAsync(() -> on(cluster, "logs", 1, "--follow"));
            eventually(() ->
                    assertThat(roundsOf(0, on(cluster, "logs", 1, "speaker-0"))).hasSizeGreaterThan(20));
            String place =
                    on(cluster, "status", 1, "--object", "speaker-0", "--json").out();
            cluster.nodeAt(Address.parse(place.replaceFirst("(?s).*\"address\":\"([^\"]+).*", "$1")))
                    .kill();
            int before = roundsOf(0, on(cluster, "logs", 1, "speaker-0")).size();
            eventually(() ->
                    assertThat(roundsOf(0, on(cluster, "logs", 1, "speaker-0"))).hasSizeGreaterThan(before + 20));
            assertThat(on(cluster, "cancel", 1).out()).contains("cancelled").doesNotContain("recoveries: 0");
            assertEachRoundOnce(followed.join(), before + 20);

            for (LocalNode node : cluster.nodes()) {
                node.kill();
            }
            for (LocalNode node : cluster.nodes()) {
                cluster.restart(node);
            }
            eventually(() -> assertThat(on(cluster, "status").out()).contains("3 of 3 nodes are live"));
            assertEachRoundOnce(on(cluster, "logs", 1), before);
        }
    }

    @Test
    void aFloodIsCutDownToEachObjectsLatestLinesAndCounted() throws Exception {
        try (LocalCluster cluster = start(1)) {
            submit(cluster, 50_000, 0);
            Invocation logs = on(cluster, "logs");
            assertThat(logs.out().lines().count()).isLessThan(10_000);
            assertThat(logs.out())
                    .contains("speaker-3 #50000: round 50000\n", "chair-3 #1 stderr: open")
                    .containsPattern("speaker-3 #\\d+ idem: messages dropped here: 9\\d,\\d{3}")
                    .doesNotContain("\u001b");
            assertThat(logs.err()).containsPattern("the nodes dropped up to 59\\d,\\d{3} of this run's messages");

            assertThat(on(cluster, "logs", 1, "chair-3", "--json").out().lines())
                    .satisfiesExactly(
                            line -> assertThat(line)
                                    .contains("\"object\":\"chair-3\",\"request\":1,\"label\":\"stderr\""),
                            line -> assertThat(line)
                                    .startsWith("{\"lines\":1,\"missing\":0,\"dropped\":59")
                                    .contains("\"run\":1"));
            assertThat(on(cluster, "logs", 1, "nobody").err()).contains("no lines of nobody in run 1");
        }
    }

    @Test
    void theReferenceAndARunOnThisMachinePrintTheLogAndVerifyDoesNot() {
        for (List<String> command : List.of(List.of("reference"), List.of("run", "--nodes", "1"), List.of("verify"))) {
            Path out = folder.resolve(command.contains("reference") ? "reference" : "run");
            Invocation ran = Invocation.of(Stream.concat(
                            command.stream(), Stream.of(jar, "--out", out, "--set", "rounds=2", "--set", "work=0"))
                    .toArray());
            assertThat(ran.exitCode()).as(ran.err()).isZero();
            assertThat(ran.out()).doesNotContain("round");
            assertThat(ran.err().lines().filter(line -> line.matches("[\\d:.]{12} speaker-\\d #2: round 2")))
                    .hasSize(command.contains("verify") ? 0 : Talker.SPEAKERS);
        }
    }

    private static void assertEachRoundOnce(Invocation logs, int least) {
        assertThat(roundsOf(0, logs)).hasSizeGreaterThanOrEqualTo(least);
        for (int speaker = 0; speaker < Talker.SPEAKERS; speaker++) {
            List<Integer> rounds = roundsOf(speaker, logs);
            assertThat(rounds)
                    .isNotEmpty()
                    .isEqualTo(IntStream.rangeClosed(1, rounds.size()).boxed().toList());
        }
    }

    private static List<Integer> roundsOf(int speaker, Invocation logs) {
        return logs.out()
                .lines()
                .filter(line -> line.matches("\\S+ speaker-" + speaker + " #\\d+: round \\d+"))
                .map(line -> Integer.valueOf(line.substring(line.lastIndexOf(' ') + 1)))
                .toList();
    }

    private static LocalCluster start(int nodes) throws IOException, InterruptedException {
        return LocalCluster.start(
                nodes, NodeOptions.sharing(nodes).withHeapMiB(128).withCores(1));
    }

    private void submit(LocalCluster cluster, long rounds, long work, Object... more) {
        var _ = on(
                cluster,
                Stream.concat(
                                Stream.of("submit", jar, "--set", "rounds=" + rounds, "--set", "work=" + work),
                                Stream.of(more))
                        .toArray());
    }

    private static Invocation on(LocalCluster cluster, Object... arguments) {
        Invocation ran = Invocation.of(Stream.concat(Stream.of(arguments), Stream.of("--cluster", cluster.folder()))
                .toArray());
        assertThat(ran.exitCode()).as(ran.err()).isZero();
        return ran;
    }
}
