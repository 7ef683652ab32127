package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.local.LocalCluster;
import idem.cluster.local.LocalNode;
import idem.cluster.local.NodeOptions;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.RunStatus;
import idem.cluster.transport.SharedPort;
import idem.engine.run.Phase;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Real servers, each with its attached worker. */
class TwoProcessesTest {
    private static final NodeOptions SPLIT = new NodeOptions(256, 1, null, List.of()).withTwoProcesses(true);

    /** Never ends. */
    public static final class Counter implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("*");
            wiring.create("counter", MemoryGuardTest.Task.class, () -> {
                        long sum = 1;
                        for (int step = 0; ; step++) {
                            sum = next(sum);
                            results.publish("step" + step, Long.toString(sum));
                        }
                    })
                    .start();
        }

        static long next(long from) {
            long sum = from;
            for (int i = 0; i < 10_000_000; i++) {
                sum = (sum ^ sum >>> 17) * 6364136223846793005L + 1;
            }
            return sum;
        }
    }

    @BeforeAll
    static void needsASharedPort() {
        assumeTrue(SharedPort.isAvailable());
    }

    @Test
    void eitherProcessMayBeKilledAndTheNodeIsDrainedAsOne() throws Exception {
        try (var cluster = LocalCluster.start(3, SPLIT);
                var client = ClusterClient.connect(cluster.config())) {
            long run = submit(client, Counter.class);
            awaitMore(client, run);
            assertThat(client.status().live()).hasSize(3);

            LocalNode first = ownerOf(cluster, client, run);
            ProcessHandle server = first.process().orElseThrow();
            ProcessHandle worker = workerOf(first);
            worker.destroyForcibly();
            InProcessCluster.await(() -> !ownerOf(cluster, client, run).equals(first) || !worker.isAlive());
            awaitMore(client, run);
            InProcessCluster.await(() -> isWhole(client.status()));
            assertThat(first.process()).contains(server);
            assertThat(workerOf(first)).isNotEqualTo(worker);

            LocalNode second = ownerOf(cluster, client, run);
            ProcessHandle orphan = workerOf(second);
            second.pause();
            second.process().orElseThrow().destroyForcibly();
            InProcessCluster.await(() -> orphan.info().commandLine().isEmpty());
            cluster.restart(second);
            awaitMore(client, run);
            InProcessCluster.await(() -> isWhole(client.status()));

            LocalNode third = ownerOf(cluster, client, run);
            client.drain(third.address(), true);
            client.awaitDrained(third.address());
            assertThat(ownerOf(cluster, client, run)).isNotEqualTo(third);

            client.cancel(run);
            var results = client.results(run);
            long sum = 1;
            for (int step = 0; step < results.size(); step++) {
                sum = Counter.next(sum);
                assertThat(client.fetch(results.get(step))).asString().isEqualTo(Long.toString(sum));
            }
        }
    }

    @Test
    void aWorkerThatIsPausedByItselfIsReplaced() throws Exception {
        try (var cluster = LocalCluster.start(1, SPLIT);
                var client = ClusterClient.connect(cluster.config())) {
            long run = submit(client, Counter.class);
            awaitMore(client, run);
            ProcessHandle worker = workerOf(ownerOf(cluster, client, run));

            assertThat(new ProcessBuilder("sh", "-c", "kill -STOP " + worker.pid())
                            .start()
                            .waitFor())
                    .isZero();

            InProcessCluster.await(() -> !worker.isAlive());
            awaitMore(client, run);
        }
    }

    @Test
    void aRunThatCannotBeStoppedTakesOnlyOneWorkerAndNoVoter() throws Exception {
        try (var cluster = LocalCluster.start(3, SPLIT);
                var client = ClusterClient.connect(cluster.config())) {
            ClusterStatus before = client.status();

            RunStatus end = client.await(submit(client, MemoryGuardTest.StreamHoarder.class), _ -> {}, _ -> {});

            assertThat(end.phase()).isEqualTo(Phase.FAILED);
            assertThat(end.error()).contains("out of memory");
            assertThat(client.status().leader()).isEqualTo(before.leader());
            assertThat(client.status().live()).isEqualTo(before.live());
            // A worker that has been suspected, or has restarted, has a new record.
            assertThat(client.status().liveProcesses())
                    .filteredOn(before.liveProcesses()::contains)
                    .as("the processes that the run has left alone")
                    .hasSizeGreaterThanOrEqualTo(5);
        }
    }

    private static boolean isWhole(ClusterStatus status) {
        return status.groupIsWhole() && status.nodes().stream().allMatch(status::isWhollyLive);
    }

    private static void awaitMore(ClusterClient client, long run) {
        int wanted = client.results(run).size() + 5;
        InProcessCluster.await(() -> client.results(run).size() >= wanted);
    }

    private static LocalNode ownerOf(LocalCluster cluster, ClusterClient client, long run) {
        int owner = client.watch(run, 0, Duration.ZERO).status().owners().getFirst();
        NodeRecord process = client.status().processes().stream()
                .filter(node -> node.node() == owner || node.former() == owner)
                .findAny()
                .orElseThrow();
        assertThat(process.address().isAttached()).isTrue();
        return cluster.nodeAt(process.address().node());
    }

    private static ProcessHandle workerOf(LocalNode node) {
        return node.processes().stream()
                .skip(1)
                .filter(child -> child.info().commandLine().orElse("").contains("ActiveProcessorCount"))
                .findAny()
                .orElseThrow();
    }

    private static long submit(ClusterClient client, Class<? extends Program> program) {
        var checked = Verifier.check(ProgramSource.ofClass(program), MemoryInput.EMPTY);
        return client.submit(program.getSimpleName(), checked, new byte[1], Map.of());
    }
}
