package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Origin;
import idem.cluster.overlay.Grid;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.cluster.transport.Address;
import idem.cluster.transport.Build;
import idem.cluster.transport.Faults;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.program.CheckedProgram;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class RunsTest {
    private static final int STEPS = 40;
    private static final byte[] JAR = {1, 2, 3};

    @TempDir
    Path root;

    public interface Task {
        void start();
    }

    /** Publishes a chain of values, each of which takes a while. */
    public static final class Steps implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("step-*");
            wiring.create("stepper", Task.class, () -> {
                        long value = 1;
                        for (int step = 0; step < STEPS; step++) {
                            value = next(value);
                            results.publish("step-" + step, Long.toString(value));
                        }
                    })
                    .start();
        }

        static long next(long value) {
            for (int i = 0; i < 10_000_000; i++) {
                value = value * 31 + (value >>> 7) + i;
            }
            return value;
        }
    }

    public static final class Endless implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("started");
            wiring.create("spinner", Task.class, () -> {
                        results.publish("started", "yes");
                        for (long value = 1; value != 0; value = value * 3 | 1) {}
                    })
                    .start();
        }
    }

    public interface Summer {
        Future<Long> sum(int depth);
    }

    /** Counts the leaves of a tree of children, which are spread over all shards, so every node must reach every other. */
    public static final class Leaves implements Program, Summer {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("leaves");
            Future<Long> leaves = wiring.create("root", Summer.class, this).sum(7);
            wiring.create("printer", Task.class, () -> results.publish("leaves", Long.toString(leaves.get())))
                    .start();
        }

        @Override
        public Future<Long> sum(int depth) {
            if (depth == 0) {
                return Future.of(1L);
            }
            Future<Long> left = Idem.spawn(Summer.class, _ -> new Leaves(), "").sum(depth - 1);
            Future<Long> right = Idem.spawn(Summer.class, _ -> new Leaves(), "").sum(depth - 1);
            return Future.of(left.get() + right.get());
        }
    }

    @Test
    @Timeout(120)
    void aRunFinishesThoughTwoNodesNeverReachEachOther() throws IOException {
        try (var cluster = new InProcessCluster(root, 4)) {
            List<Address> followers = new ArrayList<>(cluster.addresses());
            followers.remove(cluster.awaitSettled(4).leader().address());
            Set<Address> other = Set.of(followers.get(1));
            cluster.setFaults(followers.get(0), Faults.NONE.withCuts(other, other));

            assertCountsItsLeaves(cluster, submit(cluster, Leaves.class));
        }
    }

    @Test
    @Timeout(120)
    void aRunCrossesAGridWithADeadNodeAndABrokenLink() throws IOException {
        try (var cluster = new InProcessCluster(root, 9, 0)) {
            ClusterStatus settled = cluster.awaitSettled(9);
            List<Address> places =
                    settled.nodes().stream().map(NodeRecord::address).toList();
            List<Address> lastRow = new ArrayList<>(places.subList(6, 9));
            lastRow.remove(settled.leader().address());
            cluster.setFaults(lastRow.get(0), Faults.NONE.withCuts(Set.of(lastRow.get(1)), Set.of()));
            long run = submit(cluster, Leaves.class);
            cluster.kill(
                    List.of(places.get(places.get(5).equals(settled.leader().address()) ? 4 : 5)));

            assertCountsItsLeaves(cluster, run);
            assertThat(cluster.client.counters(run).values())
                    .anyMatch(counters -> counters.get("net.framesForwarded") > 0)
                    .anyMatch(counters -> counters.get("net.reroutes") > 0);
        }
    }

    /** No path within the grid leads to that node, so only moving its shards away lets the run end. */
    @Test
    @Timeout(120)
    void aRunFinishesThoughANodeReachesNothingButTheLeader() throws IOException {
        try (var cluster = new InProcessCluster(root, 9, 0)) {
            ClusterStatus settled = cluster.awaitSettled(9);
            Address leader = settled.leader().address();
            List<Address> places =
                    settled.nodes().stream().map(NodeRecord::address).toList();
            Grid grid = new Grid(places, places, List.of(), true);
            Address lonely = places.reversed().stream()
                    .filter(node ->
                            !node.equals(leader) && !grid.neighboursOf(leader).contains(node))
                    .findFirst()
                    .orElseThrow();
            Set<Address> others = new HashSet<>(places);
            others.remove(leader);
            cluster.setFaults(lonely, Faults.NONE.withCuts(others, others));

            assertCountsItsLeaves(cluster, submit(cluster, Leaves.class));
        }
    }

    @Test
    void aRunOutlivesItsLeaderAndThenAPowerCut() throws IOException {
        try (var cluster = new InProcessCluster(root, 3)) {
            long run = submit(cluster, Steps.class);
            InProcessCluster.await(() -> !cluster.client.results(run).isEmpty());
            List<Address> leader = List.of(cluster.client.status().leader().address());
            cluster.kill(leader);
            List<SavedResult> early = cluster.client.results(run);
            cluster.start(leader);
            cluster.awaitSettled(3);
            cluster.kill(cluster.addresses());
            cluster.start(cluster.addresses());

            List<SavedResult> results = new ArrayList<>();
            RunStatus end = cluster.client.await(run, results::add, _ -> {});
            assertThat(end.phase()).as(end.error()).isEqualTo(Phase.FINISHED);
            assertThat(cluster.client.outcome(end).succeeded()).isTrue();
            assertThat(cluster.client.fetch(end.origin().jar())).isEqualTo(JAR);
            assertThat(results)
                    .hasSize(STEPS)
                    .map(SavedResult::name)
                    .startsWith(early.stream().map(SavedResult::name).toArray(String[]::new));
            long value = 1;
            for (SavedResult result : results) {
                value = Steps.next(value);
                assertThat(cluster.client.fetch(result)).asString().isEqualTo(Long.toString(value));
            }
        }
    }

    @Test
    void aRunOfABuildThatNoNodeHasIsRefused() throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            BlobRef nothing = new BlobRef("0".repeat(64), 0, List.of());
            var origin = new Origin("old", nothing, "", nothing, "", "Idem 0.0.1", 0);
            Reply reply = cluster.ask(new Request.Submit("old", origin, RunState.submitted(nothing, List.of(), 1)));
            assertThat(((Reply.Refused) reply).why())
                    .contains("no node has this client's build, Idem 0.0.1", Build.id());
            assertThat(cluster.client.status().runs()).isEmpty();
        }
    }

    @Test
    void anEndlessRunSharesItsOneCoreAndCanBeCancelled() throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            long endless = submit(cluster, Endless.class);
            InProcessCluster.await(() -> !cluster.client.results(endless).isEmpty());
            assertThat(cluster.client.counters(endless).values())
                    .singleElement()
                    .matches(counters -> counters.get("shards") > 0);
            assertThat(cluster.client
                            .await(submit(cluster, Steps.class), _ -> {}, _ -> {})
                            .results())
                    .isEqualTo(STEPS);

            cluster.client.cancel(endless);
            RunStatus end = cluster.client.await(endless, _ -> {}, _ -> {});
            assertThat(end.phase()).isEqualTo(Phase.CANCELLED);
            assertThat(end.results()).isEqualTo(1);
        }
    }

    @Test
    void aClientThatFollowsARunWaitsThroughAnOutageLongerThanItsPatience() throws IOException {
        try (var cluster = new InProcessCluster(root, 1);
                var follower = ClusterClient.connect(cluster.config, Duration.ofMillis(200))) {
            long run = submit(cluster, Steps.class);
            cluster.kill(cluster.addresses());
            List<String> warnings = new CopyOnWriteArrayList<>();
            follower.waitThroughOutages(warnings::add);
            var end = CompletableFuture.supplyAsync(() -> follower.await(run, _ -> {}, _ -> {}));
            InProcessCluster.await(() -> warnings.size() > 1 || end.isDone());
            cluster.start(cluster.addresses());
            assertThat(end.join().results()).isEqualTo(STEPS);
            assertThat(warnings.getFirst()).contains("no leader answered");
        }
    }

    @Test
    void aClientThatFollowsARunThroughARestoreIsGivenEachResultOnce() throws IOException {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address node = cluster.addresses().getFirst();
            // The ledger names only blobs that are there, so a twin leaves them in the backup.
            long twin = submit(cluster, Endless.class);
            InProcessCluster.await(() -> !cluster.client.results(twin).isEmpty());
            cluster.client.cancel(twin);
            cluster.kill(List.of(node));
            Path backup = cluster.backUp(node);
            cluster.start(List.of(node));
            long run = submit(cluster, Endless.class);
            List<SavedResult> given = new ArrayList<>();
            cluster.client.await(run, given::add, status -> {
                if (status.phase() == Phase.RUNNING && !given.isEmpty()) {
                    SavedResult first = given.getFirst();
                    List<SavedResult> reordered = List.of(new SavedResult("other", first.firstChunk()), first);
                    RunState end = RunState.stopped(Phase.CANCELLED, reordered, null, "");
                    restore(cluster, backup, new Request.Submit(status.identity(), status.origin(), end));
                }
            });
            assertThat(given).map(SavedResult::name).hasSize(2).endsWith("other");
        }
    }

    /** Takes a cluster of one back to before its last run, and gives that run another history. */
    private static void restore(InProcessCluster cluster, Path backup, Request.Submit history) {
        try {
            cluster.kill(cluster.addresses());
            cluster.restore(cluster.addresses().getFirst(), backup);
            cluster.start(cluster.addresses());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        InProcessCluster.await(() -> cluster.ask(history) instanceof Reply.Submitted);
    }

    private static void assertCountsItsLeaves(InProcessCluster cluster, long run) {
        List<SavedResult> results = new ArrayList<>();
        RunStatus end = cluster.client.await(run, results::add, _ -> {});
        assertThat(end.phase()).as(end.error()).isEqualTo(Phase.FINISHED);
        assertThat(cluster.client.fetch(results.getFirst())).asString().isEqualTo("128");
    }

    static long submit(InProcessCluster cluster, Class<? extends Program> program) {
        CheckedProgram checked = Verifier.check(ProgramSource.ofClass(program), MemoryInput.EMPTY);
        return cluster.client.submit(program.getSimpleName(), checked, JAR, Map.of());
    }
}
