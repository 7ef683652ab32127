package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.bugs.OpenBug;
import idem.cluster.index.ResultIndex;
import idem.cluster.node.disk.DiskReader;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.DiskContents;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.cluster.recovery.Recovery;
import idem.cluster.recovery.UnfencedServersException;
import idem.cluster.store.Folders;
import idem.cluster.store.ResultLabel;
import idem.cluster.time.Loop;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.RunSerial;
import idem.cluster.transport.Sha256;
import idem.cluster.transport.Transport;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.program.CheckedProgram;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recoveries of real nodes whose control group is beyond what docs/failures.md says that it survives. */
@Execution(ExecutionMode.CONCURRENT)
class LostGroupTest {
    static final Map<String, String> SQUARES = Map.of("square-1", "1", "square-2", "4", "square-3", "9");

    @TempDir
    Path root;

    public static final class Squares implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("square-*");
            wiring.create("squarer", RunsTest.Task.class, () -> publishSquares(results))
                    .start();
        }
    }

    /** It ends only if its input says so. */
    public static final class SquaresAndThenNoEnd implements Program {
        @Override
        public void wire(Wiring wiring) {
            long first = wiring.input().has("end") ? 0 : 1;
            Publisher results = wiring.publisher("square-*");
            wiring.create("squarer", RunsTest.Task.class, () -> {
                        publishSquares(results);
                        for (long value = first; value != 0; ) {
                            value = value * 3 | 1;
                        }
                    })
                    .start();
        }
    }

    @Test
    void twoOfFiveVotersGiveBackTheResultsAndTheOtherThreeNeverLeadAgain() throws Exception {
        try (var cluster = new InProcessCluster(root, 5)) {
            RunStatus run = finish(cluster);
            InProcessCluster.await(() -> holders(cluster).size() >= 3);
            Address holder = holders(cluster).getFirst();
            List<Address> lost = cluster.addresses().stream()
                    .filter(node -> !node.equals(holder))
                    .limit(3)
                    .toList();
            cluster.kill(lost);
            InProcessCluster.await(() -> !cluster.answersWithin(Duration.ZERO));

            Recovery.Report report = recover(cluster);
            assertThat(report.found().silent()).containsExactlyInAnyOrderElementsOf(lost);
            assertThat(report.status().runs()).singleElement().satisfies(found -> {
                assertThat(found.identity()).isEqualTo(run.identity());
                assertThat(found.phase()).isEqualTo(Phase.FINISHED);
                assertThat(found.unconfirmed()).isEmpty();
            });
            assertThat(fetchAll(cluster, run.id())).isEqualTo(SQUARES);
            RunStatus later = finish(cluster);
            assertThat(later.id()).isGreaterThan(1000);

            cluster.start(lost);
            cluster.awaitSettled(5);
            cluster.kill(cluster.addresses());
            cluster.start(cluster.addresses());
            assertThat(cluster.client.status().runs()).extracting(RunStatus::id).containsExactly(run.id(), later.id());
            assertThat(fetchAll(cluster, run.id())).isEqualTo(SQUARES);
        }
    }

    @Test
    void aRunThatWasRunningStartsAgainInANewGroupAndKeepsItsResults() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            long run = RunsTest.submit(cluster, SquaresAndThenNoEnd.class);
            InProcessCluster.await(() -> cluster.client.results(run).size() == SQUARES.size());
            loseTheGroup(cluster);

            ClusterStatus status = recover(cluster).status();

            assertThat(status.generation()).isNotEqualTo(ClusterGeneration.FIRST);
            assertGoesOn(cluster, run);
        }
    }

    @Test
    @OpenBug(name = "new-group-replays-from-the-start", symptom = "the commit that it goes on from")
    void itGoesOnFromACheckpointThatHasSurvived() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            long run = RunsTest.submit(cluster, SquaresAndThenNoEnd.class);
            cluster.awaitStatus(status -> status.runs().getFirst().committedEpoch() > 4);
            loseTheGroup(cluster);

            RunStatus found = recover(cluster).status().runs().getFirst();
            cluster.client.cancel(run);

            assertThat(found.committedEpoch())
                    .as("the commit that it goes on from")
                    .isGreaterThan(4);
        }
    }

    @Test
    void aMajorityThatWaitsForADeadVoterKeepsItsGroupAndItsRunsAndThenBearsAReboot() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            long run = RunsTest.submit(cluster, SquaresAndThenNoEnd.class);
            InProcessCluster.await(() -> cluster.client.results(run).size() == SQUARES.size());
            Address dead = cluster.addresses().getFirst();
            List<Address> rebooted = cluster.addresses().subList(1, 3);
            cluster.kill(cluster.addresses());
            cluster.start(rebooted);
            InProcessCluster.await(() -> cluster.send(rebooted.getFirst(), new Request.WhyNoLeader())
                    .handle((reply, _) -> reply instanceof Reply.NotYet(String why)
                            && why.contains("`idem cluster recover --destroyed " + dead + "`"))
                    .join());

            try (Recovery unfenced = Recovery.inspect(cluster.config, List.of())) {
                assertThatThrownBy(() -> unfenced.carryOut(0)).isInstanceOf(UnfencedServersException.class);
            }
            assertThat(cluster.answersWithin(Duration.ZERO)).isFalse();
            ClusterStatus status;
            try (Recovery recovery = Recovery.inspect(cluster.config, List.of(), List.of(dead))) {
                status = recovery.carryOut(0).status();
            }

            assertThat(status.generation()).isEqualTo(ClusterGeneration.FIRST);
            assertThat(status.deletionsAreSuspended()).isTrue();
            assertThat(status.voters()).containsExactlyInAnyOrderElementsOf(rebooted);
            assertGoesOn(cluster, run);
            cluster.kill(rebooted);
            cluster.start(rebooted);
            assertThat(fetchAll(cluster, run)).isEqualTo(SQUARES);
            cluster.start(List.of(dead));
            assertThat(cluster.awaitSettled(3).voters()).hasSize(3);
        }
    }

    /** The one voter that had the later run is gone, and the other's machine is back from a backup. */
    @Test
    void whatOnlyTheGoneVoterKnewIsAddedWhenItReturns() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            List<Address> survivors = cluster.addresses().subList(1, 3);
            Address restored = survivors.getFirst();
            cluster.awaitWatermarks();
            cluster.kill(List.of(restored));
            Path backup = cluster.backUp(restored);
            cluster.start(List.of(restored));
            // Until its first replica has gone, the leader may not even know of the restart.
            InProcessCluster.await(() -> Files.notExists(cluster.data(restored).resolve("control/0-1")));
            cluster.awaitSettled(3);
            cluster.kill(List.of(survivors.getLast()));
            RunStatus later = finish(cluster);
            cluster.kill(List.of(cluster.addresses().getFirst(), restored));
            cluster.restore(restored, backup);
            cluster.start(survivors);
            InProcessCluster.await(() -> !cluster.answersWithin(Duration.ZERO));

            assertThat(recover(cluster).status().deletionsAreSuspended()).isTrue();
            cluster.record("after");
            cluster.start(List.of(cluster.addresses().getFirst()));

            cluster.awaitStatus(status -> status.forgotten().equals(List.of(later.identity())));
            assertThat(recover(cluster).status().forgotten()).isEmpty();
            assertThat(fetchAll(cluster, later.id())).isEqualTo(SQUARES);
            assertThat(cluster.recorded()).contains("after");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aQueuedRunKeepsItsNumberAndGetsItsTurn(boolean afterAnInterruptedRecovery) throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            long queued = submitBehindALongQueue(cluster);
            loseTheGroup(cluster);

            if (afterAnInterruptedRecovery) {
                var step = new Request.EnterGeneration(ClusterGeneration.FIRST.next());
                for (Address node : cluster.addresses().subList(1, 3)) {
                    take(step, cluster, node);
                }
                InProcessCluster.await(() -> cluster.addresses().subList(1, 3).stream()
                        .allMatch(node -> Files.exists(cluster.data(node).resolve("era"))));
            }

            List<RunStatus> runs = recover(cluster).status().runs();
            runs.stream().filter(run -> run.id() != queued).forEach(run -> cluster.client.cancel(run.id()));

            assertThat(runs.getFirst().phase()).isIn(Phase.RUNNING, Phase.QUEUED);
            assertFinishes(cluster, queued);
        }
    }

    /** As docs/recovery.md says, it may get a new number. */
    @Test
    void aRunThatHadBeenAdmittedAndNotYetPlacedGetsItsTurn() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            cluster.addresses()
                    .forEach(node -> coordinatorLoopOf(cluster.node(node)).close());
            var _ = RunsTest.submit(cluster, Squares.class);
            RunStatus admitted = cluster.awaitStatus(
                            status -> !status.runs().getFirst().isQueued())
                    .runs()
                    .getFirst();
            cluster.awaitWatermarks();
            assertThat(admitted.owners()).allMatch(owner -> owner < 0);
            loseTheGroup(cluster);

            List<RunStatus> runs = recover(cluster).status().runs();

            assertThat(runs).extracting(RunStatus::identity).containsExactly(admitted.identity());
            assertFinishes(cluster, runs.getFirst().id());
        }
    }

    @Test
    void resultsOutliveEveryReplicaAndAreUnconfirmedUntilALeaderHasVouchedForThem() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            RunStatus vouched = finish(cluster);
            InProcessCluster.await(() -> cluster.addresses().stream()
                    .allMatch(node -> ResultIndex.read(cluster.data(node).resolve("index"))
                            .anyMatch(run -> run.stop() != null)));
            assertThat(ResultIndex.read(
                                    cluster.data(cluster.addresses().getLast()).resolve("index"))
                            .filter(run -> run.identity().equals(vouched.identity()))
                            .flatMap(run -> run.unconfirmed().stream())
                            .map(SavedResult::name))
                    .as("the names that came with the bytes")
                    .containsAll(SQUARES.keySet());
            cluster.kill(cluster.addresses());
            for (Address node : cluster.addresses()) {
                Folders.delete(cluster.data(node).resolve("control"));
            }
            // The leader fell after this result had been stored, and before it was recorded.
            new ResultIndex(cluster.data(cluster.addresses().getFirst()).resolve("index"))
                    .label(
                            new ResultLabel(2, "later", RunSerial.NONE, "late"),
                            new BlobRef(Sha256.of(new byte[] {'4'}), 1, List.of()));
            cluster.start(cluster.addresses());

            assertThat(recover(cluster).status().runs())
                    .extracting(RunStatus::identity, RunStatus::phase, RunStatus::unconfirmed)
                    .containsExactly(
                            tuple(vouched.identity(), Phase.FINISHED, Set.of()),
                            tuple("later", Phase.FAILED, Set.of("late")));
            assertThat(fetchAll(cluster, 1)).isEqualTo(SQUARES);
            assertThat(fetchAll(cluster, 2)).isEqualTo(Map.of("late", "4"));
        }
    }

    @Test
    void aMajorityThatWasOnlyCutOffIsFencedWhenItIsMetAndItsRunsCanBeAdded() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            cluster.record("before");
            Address alone = cluster.addresses().getFirst();
            List<Address> majority = cluster.addresses().subList(1, 3);
            InProcessCluster.await(() -> !contentsOf(cluster, alone).runs().isEmpty());
            cluster.kill(List.of(alone));
            RunStatus unseen = finish(cluster);
            cluster.kill(majority);
            cluster.start(List.of(alone));
            ClusterGeneration generation = recover(cluster).status().generation();
            cluster.record("after");

            cluster.kill(List.of(alone));
            cluster.start(majority);
            // Nothing can fence a majority that meets no recovered node. It needs only an answer at the third address.
            Path recovered = cluster.backUp(alone);
            cluster.wipe(alone);
            cluster.start(List.of(alone));
            cluster.awaitStatus(status -> status.generation().equals(ClusterGeneration.FIRST)
                    && status.live().size() == 3);
            cluster.kill(List.of(alone));
            cluster.restore(alone, recovered);
            cluster.start(List.of(alone));

            cluster.awaitStatus(status -> status.generation().equals(generation)
                    && status.live().size() == 3
                    && status.forgotten().equals(List.of(unseen.identity())));
            assertThat(cluster.recorded()).containsExactly("before", "after");
            ClusterStatus again = recover(cluster).status();
            assertThat(again.generation()).isEqualTo(generation);
            assertThat(again.forgotten()).isEmpty();
            assertThat(fetchAll(cluster, unseen.id())).isEqualTo(SQUARES);
        }
    }

    @Test
    void aRecoveryThatStopsAfterFoundingItsGroupServesNobodyAndCanBeMadeAgain() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            RunStatus run = finish(cluster);
            Address node = cluster.addresses().getFirst();
            ClusterGeneration generation = ClusterGeneration.FIRST.next();
            take(new Request.EnterGeneration(generation), cluster, node);
            take(new Request.FoundGroup(generation), cluster, node);
            InProcessCluster.await(() -> cluster.ask(new Request.Status()) instanceof Reply.NotYet(String why)
                    && why.contains("idem cluster recover"));

            assertThat(recover(cluster).status().generation().number()).isEqualTo(2);
            assertThat(fetchAll(cluster, run.id())).isEqualTo(SQUARES);
        }
    }

    @Test
    void theReportNamesADamagedReplicaThoughThatHasBeenSetAside() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            cluster.kill(cluster.addresses());
            Path snapshots = cluster.data(cluster.addresses().getFirst())
                    .resolve("control/0-0/00000000-0000-0000-0000-000000000001/sm");
            Files.writeString(snapshots.resolve("snapshot.1_99"), "damaged");
            cluster.start(cluster.addresses());

            assertThat(recover(cluster).kept().unreadable())
                    .singleElement()
                    .asString()
                    .contains("snapshot.1_99");
        }
    }

    static void publishSquares(Publisher results) {
        for (int n = 1; n <= 3; n++) {
            results.publish("square-" + n, Integer.toString(n * n));
        }
    }

    /** Of three nodes, the first dies and the second reboots without its replica. */
    private static void loseTheGroup(InProcessCluster cluster) throws IOException {
        cluster.kill(cluster.addresses().subList(0, 2));
        Folders.delete(cluster.data(cluster.addresses().get(1)).resolve("control"));
        cluster.start(cluster.addresses().subList(1, 2));
        InProcessCluster.await(() -> !cluster.answersWithin(Duration.ZERO));
    }

    /** A run is placed within milliseconds of its admission, unless this loop has stopped. */
    private static Loop coordinatorLoopOf(NodeRunner node) {
        return FieldSupport.extraction().fieldValue("node.member.control.coordinating", Loop.class, node);
    }

    private static void assertGoesOn(InProcessCluster cluster, long run) {
        cluster.awaitStatus(status -> status.runs().stream()
                .anyMatch(found -> found.id() == run
                        && found.phase() == Phase.RUNNING
                        && found.owners().stream().allMatch(owner -> owner >= 0)));
        assertThat(fetchAll(cluster, run)).isEqualTo(SQUARES);
        cluster.client.cancel(run);
        assertThat(fetchAll(cluster, finish(cluster).id())).isEqualTo(SQUARES);
    }

    private static void assertFinishes(InProcessCluster cluster, long run) {
        assertThat(cluster.client.await(run, _ -> {}, _ -> {}))
                .extracting(RunStatus::phase, RunStatus::error)
                .containsExactly(Phase.FINISHED, "");
        assertThat(fetchAll(cluster, run)).isEqualTo(SQUARES);
    }

    /** Has a node take one step of a recovery. */
    private static void take(Request step, InProcessCluster cluster, Address node) throws IOException {
        try (Transport transport = Transport.client(cluster.config)) {
            Calls calls = new Calls(transport);
            InProcessCluster.await(() -> calls.send(node, step, Duration.ofSeconds(1))
                    .handle((reply, _) -> reply != null && !(reply instanceof Reply.NotYet))
                    .join());
        }
    }

    /** Submits a run that would end at once. It is the last of a sweep of endless ones, so it gets no trial. */
    static long submitBehindALongQueue(InProcessCluster cluster) {
        CheckedProgram last =
                Verifier.check(ProgramSource.ofClass(SquaresAndThenNoEnd.class), MemoryInput.ofText(Map.of("end", "")));
        while (!isQueueLong(cluster.client.status().runs())) {
            var _ = RunsTest.submit(cluster, SquaresAndThenNoEnd.class);
        }
        return cluster.client.submit("last", last, new byte[1], Map.of());
    }

    /** The leader may at any moment admit as many runs as are running, and one more must still be left waiting then. */
    private static boolean isQueueLong(List<RunStatus> runs) {
        long queued = runs.stream().filter(RunStatus::isQueued).count();
        return queued >= 4 + 2 * (runs.size() - queued);
    }

    static Recovery.Report recover(InProcessCluster cluster) throws IOException, InterruptedException {
        try (Recovery recovery = Recoveries.survey(cluster.config, List.of())) {
            return recovery.carryOut(0);
        }
    }

    private static RunStatus finish(InProcessCluster cluster) {
        return cluster.client.await(RunsTest.submit(cluster, Squares.class), _ -> {}, _ -> {});
    }

    static Map<String, String> fetchAll(InProcessCluster cluster, long run) {
        return cluster.client.results(run).stream()
                .collect(Collectors.toMap(
                        SavedResult::name, result -> new String(cluster.client.fetch(result), StandardCharsets.UTF_8)));
    }

    /** Lists the nodes that hold every result of the first run. */
    private static List<Address> holders(InProcessCluster cluster) {
        List<String> hashes = cluster.client.results(1).stream()
                .map(result -> result.sha256())
                .toList();
        return cluster.addresses().stream()
                .filter(node -> contentsOf(cluster, node).copies().containsAll(hashes))
                .toList();
    }

    private static DiskContents contentsOf(InProcessCluster cluster, Address node) {
        try {
            return new DiskReader(cluster.data(node)).contents();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
