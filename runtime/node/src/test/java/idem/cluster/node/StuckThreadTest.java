package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import idem.api.Program;
import idem.api.Wiring;
import idem.cluster.client.ClusterClient;
import idem.cluster.local.LocalCluster;
import idem.cluster.local.NodeOptions;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.program.CheckedProgram;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run is cancelled while a node's only worker is in a method of the JDK that will not return for hours. */
@EnabledOnOs(OS.LINUX)
@Execution(ExecutionMode.CONCURRENT)
class StuckThreadTest {
    public static final class Backtracker implements Program {
        @Override
        public void wire(Wiring wiring) {
            wiring.create("matcher", RunsTest.Task.class, () -> {
                        var _ = Pattern.matches("(a+)+\\1b", "a".repeat(100));
                    })
                    .start();
        }
    }

    public static final class Exponentiator implements Program {
        @Override
        public void wire(Wiring wiring) {
            wiring.create("raiser", RunsTest.Task.class, () -> {
                        BigInteger huge = BigInteger.ONE.shiftLeft(1_000_000).subtract(BigInteger.ONE);
                        var _ = BigInteger.TEN.modPow(huge, huge);
                    })
                    .start();
        }
    }

    @ParameterizedTest
    @ValueSource(classes = {Backtracker.class, Exponentiator.class})
    void theCoreIsGivenBack(Class<? extends Program> endless) throws Exception {
        try (var cluster = LocalCluster.start(
                        1, NodeOptions.sharing(1).withCores(1).withHeapMiB(128));
                var client = ClusterClient.connect(cluster.config())) {
            ProcessHandle process = cluster.node(0).process().orElseThrow();
            long stuck = getStuck(client, process, endless);
            long neighbour = submit(client, RunsTest.Steps.class);

            client.cancel(stuck);
            InProcessCluster.await(
                    () -> contentOf(cluster.node(0).log().toFile()).contains("restarts"));

            InProcessCluster.await(
                    () -> client.watch(neighbour, 0, Duration.ZERO).status().outcome() != null);
            assertThat(cluster.node(0).log()).content().contains("restarts", "run " + stuck);
            assertThat(cluster.node(0).process()).contains(process);
        }
    }

    @Test
    void aNeighbourGetsATurnThoughNobodyCancelsTheRun() throws Exception {
        try (var cluster = LocalCluster.start(
                        1, NodeOptions.sharing(1).withCores(1).withHeapMiB(128));
                var client = ClusterClient.connect(cluster.config())) {
            var _ = getStuck(client, cluster.node(0).process().orElseThrow(), Backtracker.class);

            long neighbour = submit(client, LostGroupTest.Squares.class);
            InProcessCluster.await(
                    () -> client.watch(neighbour, 0, Duration.ZERO).status().placeInQueue() == 0);
            Thread.sleep(Duration.ofSeconds(5));

            assertThat(client.results(neighbour)).as("the neighbour's results").isNotEmpty();
        }
    }

    private static long getStuck(ClusterClient client, ProcessHandle process, Class<? extends Program> endless) {
        long stuck = submit(client, endless);
        InProcessCluster.await(() ->
                client.counters(stuck).values().stream().anyMatch(counters -> counters.getOrDefault("shards", 0L) > 0));
        Duration before = cpuOf(process);
        InProcessCluster.await(() -> cpuOf(process).minus(before).toSeconds() >= 3);
        return stuck;
    }

    private static Duration cpuOf(ProcessHandle process) {
        return process.info().totalCpuDuration().orElseThrow();
    }

    private static long submit(ClusterClient client, Class<? extends Program> program) {
        CheckedProgram checked = Verifier.check(ProgramSource.ofClass(program), MemoryInput.EMPTY);
        return client.submit(program.getSimpleName(), checked, new byte[1], Map.of());
    }
}
