package idem.testkit.cluster;

import static idem.testkit.cluster.Scene.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.RunRecord;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.store.RetentionClass;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.RunState;
import idem.examples.hello.Hello;
import idem.testkit.simulation.Conditions;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Timeline;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ledger names a blob only while a quorum of the cluster's machines holds it. */
class CustodyTest {
    private static final Subject HELLO =
            new Subject(() -> Verifier.check(ProgramSource.ofClass(Hello.class), MemoryInput.EMPTY));

    @Test
    void nothingIsNamedOnOneDiskWhileTheFirstNodesAreJoining() {
        for (long each = 1; each <= 30; each++) {
            long seed = each;
            assertThat(ClusterSimulation.onOwnThread(() -> fewestCopiesWhenNamed(seed, 1, _ -> {})))
                    .as("seed " + seed)
                    .isGreaterThanOrEqualTo(2);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"plan", "result", "outcome"})
    void whatIsGoneBeforeItIsNamedIsStoredAgain(String kind) {
        String sha256 = ClusterSimulation.onOwnThread(() -> {
            var simulation = new ClusterSimulation(HELLO, Conditions.standard(5), ClusterConfig.USUAL_DIRECT_UP_TO, 1);
            run(simulation, 5, _ -> {});
            RunState run = simulation.world.history.run().orElseThrow();
            return switch (kind) {
                case "plan" -> run.plan().sha256();
                case "result" -> run.results().getFirst().sha256();
                default -> Objects.requireNonNull(run.outcome()).sha256();
            };
        });
        Set<Server> robbed = new HashSet<>();
        Consumer<World> takeTheFirstThreeCopies = world -> {
            for (Server server : world.servers) {
                if (robbed.size() < 3 && server.disk.hasDurable(sha256) && robbed.add(server)) {
                    server.disk.blobs.remove(new ModelDisk.Copy(sha256, new RetentionClass.Durable()));
                }
            }
        };

        long copies = ClusterSimulation.onOwnThread(() -> fewestCopiesWhenNamed(1, 5, takeTheFirstThreeCopies));

        assertThat(robbed).hasSize(3);
        assertThat(copies).isGreaterThanOrEqualTo(2);
    }

    @Test
    void aSubmissionThatIsSentAgainStaysAcceptedThoughItsBlobsHaveGone() {
        var scene = new Scene(HELLO, 3, 1);
        scene.finish();
        Request.Submit again = submissionOf(scene);
        scene.world.servers.forEach(server -> server.disk.blobs.clear());

        var answer = scene.simulation.client.ask(again, Reply.Admission.class);
        scene.await("the answer", 10, answer::isDone);

        assertThat(answer.join()).matches(CustodyTest::acceptsRunOne);
    }

    @Test
    void oneThatIsSentAgainWhileItIsLookedIntoIsProposedOnce() {
        var first = new Scene(HELLO, 3, 1);
        first.finish();
        Request.Submit submit = submissionOf(first);
        var simulation = new ClusterSimulation(HELLO, Conditions.standard(3), ClusterConfig.USUAL_DIRECT_UP_TO, 1);
        assertThat(simulation.await("the cluster did not form", seconds(60), simulation::isSettled))
                .isTrue();
        simulation.world.servers.forEach(
                server -> first.world.servers.forEach(holder -> server.disk.blobs.putAll(holder.disk.blobs)));
        List<Entry> entries = new ArrayList<>();
        simulation.world.history.observe(entry -> entries.add(entry.change));

        var answers = Stream.generate(() -> simulation.client.ask(submit, Reply.Admission.class))
                .limit(3)
                .toList();
        simulation.holdsWithin(seconds(5), () -> false);

        assertThat(answers)
                .allSatisfy(answer -> assertThat(answer).isCompletedWithValueMatching(CustodyTest::acceptsRunOne));
        assertThat(entries).filteredOn(Entry.Submit.class::isInstance).hasSize(1);
    }

    @Test
    void aRunWhoseDisksDenyHavingItsResultsSaysSoForAsLongAsTheyDo() {
        var scene = new Scene(Periods.on(2, 400), 3, 1);

        scene.followers().forEach(server -> server.disk.denying = true);
        scene.pass(5);
        assertThat(blockedReason(scene))
                .contains(
                        "keeps storing a result",
                        scene.followers().getFirst().address.toString());

        scene.followers().forEach(server -> server.disk.denying = false);
        scene.pass(5);
        assertThat(blockedReason(scene)).isEmpty();
    }

    @Test
    void aRunEndsThoughTwoOfFiveVotersDenyHavingItsResults() {
        var scene = new Scene(Periods.on(2, 100), 5, 1);

        scene.followers().stream().limit(2).forEach(server -> server.disk.denying = true);
        scene.awaitEnd();

        assertThat(scene.simulation.client.results).hasSize(100);
    }

    @Test
    void soItDoesIfAThirdDiesAndASpareTakesItsPlace() {
        var scene = new Scene(Periods.on(2, 100), 6, 1);

        scene.followers().stream().limit(2).forEach(server -> server.disk.denying = true);
        scene.world.kill(scene.followers().getLast(), false);
        scene.awaitEnd();

        assertThat(scene.simulation.client.results).hasSize(100);
    }

    private static Request.Submit submissionOf(Scene scene) {
        RunRecord run = scene.world.history.ledger().run(1).orElseThrow();
        RunState state = RunState.submitted(
                run.state().plan(),
                scene.world.layout.submission().packsAndOriginals().stream()
                        .map(pack -> new BlobRef(Sha256.of(pack), pack.length, List.of(0, 1, 2)))
                        .toList(),
                scene.world.layout.submission().shards());
        return new Request.Submit(run.identity(), run.origin(), state);
    }

    private static String blockedReason(Scene scene) {
        var status = scene.simulation.client.ask(new Request.Status(), Reply.Status.class);
        scene.await("the status", 10, status::isDone);
        return status.join().status().runs().getFirst().blockedReason();
    }

    private static long fewestCopiesWhenNamed(long seed, int liveAtFirst, Consumer<World> afterEachStep) {
        var simulation = new ClusterSimulation(HELLO, Conditions.standard(5), ClusterConfig.USUAL_DIRECT_UP_TO, seed);
        Map<String, Long> copies = new HashMap<>();
        run(
                simulation,
                liveAtFirst,
                afterEachStep.andThen(world -> world.history
                        .ledger()
                        .durableBlobs()
                        .forEach(blob -> copies.computeIfAbsent(blob.sha256(), world::copiesOf))));
        return Collections.min(copies.values());
    }

    /** Submits as soon as so many nodes are live, and goes on until the run has finished. */
    private static void run(ClusterSimulation simulation, int liveAtFirst, Consumer<World> afterEachStep) {
        World world = simulation.world;
        while (simulation
                .client
                .cluster()
                .filter(status -> status.live().size() >= liveAtFirst)
                .isEmpty()) {
            world.timeline.step();
        }
        simulation.client.submit();
        while (world.history.run().filter(run -> run.phase() == Phase.FINISHED).isEmpty()) {
            assertThat(world.timeline.nowNs()).isLessThan(60 * Timeline.SECOND);
            world.timeline.step();
            afterEachStep.accept(world);
        }
    }

    private static boolean acceptsRunOne(Reply reply) {
        return reply instanceof Reply.Submitted submitted && submitted.run() == 1;
    }
}
