package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.bugs.OpenBug;
import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.local.LocalCluster;
import idem.cluster.local.NodeOptions;
import idem.cluster.protocol.RunStatus;
import idem.engine.run.Phase;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.program.CheckedProgram;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** One node process with a small heap, which is the cluster's only voter. */
class MemoryGuardTest {
    public interface Task {
        void start();
    }

    /** Allocates far more than any of the others, and keeps nothing. */
    public static final class Churner implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("started");
            wiring.create("churner", Task.class, () -> {
                        results.publish("started", "yes");
                        long[][] recent = new long[16][];
                        for (int i = 0; ; i = (i + 1) % recent.length) {
                            recent[i] = new long[1000];
                        }
                    })
                    .start();
        }
    }

    public static final class Hoarder implements Program {
        @Override
        public void wire(Wiring wiring) {
            wiring.create("hoarder", Task.class, () -> {
                        List<long[]> hoard = new ArrayList<>();
                        while (true) {
                            long[] piece = new long[2000];
                            for (int i = 1; i < piece.length; i++) {
                                piece[i] = piece[i - 1] * 31 + hoard.size();
                            }
                            hoard.add(piece);
                        }
                    })
                    .start();
        }
    }

    public static final class Gulper implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("size");
            wiring.create("gulper", Task.class, () -> results.publish("size", Arrays.toString(new long[1 << 28])))
                    .start();
        }
    }

    /** Works for a second or two on next to no memory, and then for as long again on 100 MiB. */
    public static final class LateEater implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("sum");
            wiring.create("eater", Task.class, () -> {
                        List<long[]> kept = new ArrayList<>();
                        long sum = 1;
                        for (int step = 0; step < 4800; step++) {
                            for (int i = 0; i < 400_000; i++) {
                                sum = (sum ^ sum >>> 17) * 6364136223846793005L + 1;
                            }
                            if (step >= 2400 && kept.size() < 1600) {
                                kept.add(new long[8192]);
                            }
                        }
                        results.publish("sum", sum + " " + kept.size());
                    })
                    .start();
        }
    }

    /** It can't be stopped, since its loop is in the JDK. */
    @SuppressWarnings("JdkObsolete") // Its many small objects make each collection slow, and none fail outright.
    public static final class StreamHoarder implements Program {
        @Override
        public void wire(Wiring wiring) {
            wiring.create("hoarder", Task.class, () -> {
                        Queue<String> hoard = new LinkedList<>();
                        LongStream.range(0, Long.MAX_VALUE)
                                .mapToObj(Long::toString)
                                .forEach(hoard::add);
                    })
                    .start();
        }
    }

    /** Keeps 200 MiB through a call that never returns. Its garbage soon has those counted as old. */
    public static final class LongStreamer implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("sum");
            wiring.create("streamer", Task.class, () -> {
                        long[][] kept = new long[3200][8192];
                        long sum = LongStream.range(0, Long.MAX_VALUE)
                                .map(step -> Long.toString(step).hashCode() + kept[(int) (step % kept.length)][0]++)
                                .sum();
                        results.publish("sum", Long.toString(sum));
                    })
                    .start();
        }
    }

    /** Works for a few seconds on no memory. */
    public static final class Frugal implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("sum");
            wiring.create("frugal", Task.class, () -> {
                        long sum = 1;
                        for (long step = 0; step < 4_000_000_000L; step++) {
                            sum = (sum ^ sum >>> 17) * 6364136223846793005L + 1;
                        }
                        results.publish("sum", Long.toString(sum));
                    })
                    .start();
        }
    }

    @Test
    void aLongCallOnATightHeapLeavesOtherRunsTheirCores() throws Exception {
        try (var cluster = LocalCluster.start(
                        1, NodeOptions.sharing(1).withCores(2).withHeapMiB(512));
                var client = ClusterClient.connect(cluster.config())) {
            long streamer = submit(client, LongStreamer.class);
            long frugal = submit(client, Frugal.class);

            long untilNs = System.nanoTime() + Duration.ofSeconds(45).toNanos();
            while (client.results(frugal).isEmpty() && System.nanoTime() - untilNs < 0) {
                Thread.sleep(500);
            }

            assertThat(client.listing(streamer).status().phase()).isEqualTo(Phase.RUNNING);
            assertThat(client.results(frugal))
                    .as("the results of the run beside the long call")
                    .isNotEmpty();
        }
    }

    /**
     * The only test of this on a real node. It is off since it takes about a minute; turn it on after a change to the
     * memory guard or the watchdog. See journal/nodes-that-half-work.md.
     */
    @Test
    @EnabledIfSystemProperty(named = "idem.thrash", matches = "true")
    void aRunThatCannotBeStoppedRestartsItsNodeAtMostTwice() throws Exception {
        try (var cluster = LocalCluster.start(
                        1, NodeOptions.sharing(1).withCores(1).withHeapMiB(512));
                var client = ClusterClient.connect(cluster.config())) {
            RunStatus end = client.await(submit(client, StreamHoarder.class), _ -> {}, _ -> {});

            assertThat(end.error()).contains("out of memory");
            assertThat(client.status().nodes()).singleElement().matches(node -> node.node() <= 2);
        }
    }

    /** The first node may report in time by luck, so every one of several clusters must hold. */
    @Test
    @OpenBug(name = "one-large-object-takes-node-after-node", symptom = "nodes that fell silent")
    void aRunThatCannotBeStoppedTakesOnlyOneNode() throws Exception {
        for (int cluster = 0; cluster < 8; cluster++) {
            assertItTakesOnlyOneNode();
        }
    }

    private static void assertItTakesOnlyOneNode() throws Exception {
        int nodes = 3;
        try (var cluster = LocalCluster.start(
                        nodes, NodeOptions.sharing(nodes).withCores(1).withHeapMiB(256));
                var client = ClusterClient.connect(cluster.config())) {
            RunStatus end = client.await(submit(client, StreamHoarder.class), _ -> {}, _ -> {});

            assertThat(end.error()).contains("out of memory");
            // A node that has been suspected, or has restarted, joins with a new number.
            long spared = client.status().live().stream()
                    .filter(node -> node.node() < nodes)
                    .count();
            assertThat(nodes - spared).as("nodes that fell silent").isLessThanOrEqualTo(1);
        }
    }

    @Test
    void aGreedyRunFailsAlone() throws Exception {
        try (var cluster = LocalCluster.start(
                        1, NodeOptions.sharing(1).withCores(2).withHeapMiB(256));
                var client = ClusterClient.connect(cluster.config())) {
            long harmless = submit(client, Churner.class);
            InProcessCluster.await(() -> !client.results(harmless).isEmpty());
            for (Class<? extends Program> greedy : List.of(Gulper.class, Hoarder.class)) {
                RunStatus end = client.await(submit(client, greedy), _ -> {}, _ -> {});
                assertThat(end.phase()).isEqualTo(Phase.FAILED);
                assertThat(end.error()).contains("out of memory");
            }
            RunStatus after = client.watch(harmless, 1, Duration.ofSeconds(2)).status();
            assertThat(after.phase()).as(after.error()).isEqualTo(Phase.RUNNING);
            assertThat(client.fetch(client.results(harmless).getFirst()))
                    .asString()
                    .isEqualTo("yes");
            assertThat(client.status().live()).map(NodeRecord::node).containsExactly(0);
        }
    }

    @Test
    void variantsThatFitOnlyOneAtATimeAllFinish() throws Exception {
        try (var cluster = LocalCluster.start(
                        1, NodeOptions.sharing(1).withCores(2).withHeapMiB(256));
                var client = ClusterClient.connect(cluster.config())) {
            CheckedProgram[] variants = new CheckedProgram[3];
            Arrays.setAll(variants, _ -> Verifier.check(ProgramSource.ofClass(LateEater.class), MemoryInput.EMPTY));
            List<Long> runs = Arrays.stream(variants)
                    .map(variant -> client.submit("variant", variant, new byte[1], Map.of()))
                    .toList();

            assertThat(runs.stream().map(run -> client.await(run, _ -> {}, _ -> {})))
                    .allSatisfy(end -> assertThat(end.verdict()).as(end.error()).isEqualTo(Phase.FINISHED));
        }
    }

    private static long submit(ClusterClient client, Class<? extends Program> program) {
        CheckedProgram checked = Verifier.check(ProgramSource.ofClass(program), MemoryInput.EMPTY);
        return client.submit(program.getSimpleName(), checked, new byte[1], Map.of());
    }
}
