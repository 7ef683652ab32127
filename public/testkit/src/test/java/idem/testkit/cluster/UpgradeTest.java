package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Origin;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.RunRecord;
import idem.cluster.ledger.RunStart;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.store.RetentionClass;
import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.testkit.simulation.Subject;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Chosen steps of upgrades, on whole simulated nodes. */
@Execution(ExecutionMode.CONCURRENT)
class UpgradeTest {
    private static final int NODES = 7;
    private static final Subject LONG = Periods.on(4, 1500);

    @Test
    void aNodeOfAnotherBuildLeadsAndStoresButRunsNothing() {
        play(scene -> {
            List<Server> old = scene.spares();
            List<Server> upgraded = scene.voters();
            // Together, so that they keep their replicas.
            restartOn(1, upgraded, scene);
            scene.await(
                    "a leader of the new build",
                    60,
                    () -> scene.simulation.isSettled() && upgraded.contains(scene.world.leader()));
            long epoch = run(scene).state().committedEpoch();
            scene.await("further commits", 300, () -> run(scene).state().committedEpoch() > epoch + 8);

            assertThat(upgraded).noneMatch(UpgradeTest::hosts);
            assertThat(old).allMatch(UpgradeTest::hosts);
            assertThat(upgraded.stream().flatMap(UpgradeTest::checkpointsOn))
                    .isNotEmpty()
                    .allMatch(kept -> kept.epoch() > epoch);
            scene.finish();
            assertThat(run(scene).origin().earlierBuilds()).isEmpty();
        });
    }

    @Test
    void aRunStartsAgainOnceItsBuildHasGone() {
        play(scene -> {
            restartOn(1, scene.world.servers, scene);
            scene.finish();

            Origin origin = run(scene).origin();
            assertThat(origin.build()).isEqualTo("build-1");
            assertThat(origin.earlierBuilds())
                    .singleElement()
                    .matches(earlier -> earlier.build().equals("build-0") && earlier.results() > 0);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void soItDoesIfOnlyOneOfThreeNodesCanWireIt(int sound) {
        var scene = new Scene(Periods.on(2, 300), 3, 1);
        scene.world
                .others(List.of(scene.world.servers.get(sound)))
                .forEach(server -> server.wiringsToRefuse = Integer.MAX_VALUE);

        restartOn(1, scene.world.servers, scene);
        scene.finish();

        assertThat(run(scene).origin().build()).isEqualTo("build-1");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void andIfNeitherTheLargestMachinesNorTwoOfFiveVotersCan(long seed) {
        var scene = new Scene(Periods.on(2, 600), 11, seed);
        for (Server large : scene.spares()) {
            large.cores = 2;
            large.wiringsToRefuse = Integer.MAX_VALUE;
        }
        assertThat(scene.voters()).hasSize(5);
        scene.voters().subList(0, 2).forEach(voter -> voter.wiringsToRefuse = Integer.MAX_VALUE);

        restartOn(1, scene.world.servers, scene);
        scene.finish();

        assertThat(run(scene).origin().build()).isEqualTo("build-1");
    }

    @Test
    void aProgramThatNoMachineCanWireIsTriedOnSix() {
        var scene = new Scene(Periods.on(2, 600), 11, 1);
        scene.world.servers.forEach(server -> server.wiringsToRefuse = 1);

        restartOn(1, scene.world.servers, scene);
        scene.awaitEnd();

        assertThat(run(scene).state().error()).contains("its temporary folder is full");
        assertThat(scene.world.servers)
                .filteredOn(server -> server.wiringsToRefuse == 0)
                .hasSize(6);
    }

    @Test
    void aFinishedRunIsNotRepeatedOnAnotherBuild() {
        var scene = new Scene(Periods.on(2, 5), 3, 1);
        RunStart start = RunStart.of(run(scene));
        scene.finish();
        RunListing found = withBytesLost(run(scene));
        restartOn(1, scene.world.servers, scene);
        scene.await("the restart", 60, scene.simulation::isSettled);

        recover(scene, new Request.Restore(found, start, false));

        assertEndsAs(found, scene);
    }

    @Test
    void aRestoredRunThatHadFinishedDoesNotGoOnWithAnotherBuild() {
        var earlier = new Scene(Periods.on(2, 300), 3, 1);
        earlier.finish();
        RunListing found = withBytesLost(run(earlier));
        var scene = new Scene(Periods.on(2, 300), 3, 1);
        recover(scene, new Request.Restore(found));
        assertThat(run(scene).isRunning()).isTrue();

        restartOn(1, scene.world.servers, scene);

        assertEndsAs(found, scene);
    }

    private static RunListing withBytesLost(RunRecord run) {
        RunListing whole = run.listing();
        return whole.withResults(
                whole.withBlobs(blob -> new BlobRef(blob.sha256(), blob.size(), List.of()))
                        .confirmed(),
                List.of());
    }

    private static void recover(Scene scene, Request.Restore restore) {
        scene.await("the recovery", 10, scene.simulation.client.ask(restore, Reply.Done.class)::isDone);
    }

    private static void assertEndsAs(RunListing found, Scene scene) {
        scene.await("the end", 300, () -> !run(scene).isRunning());
        assertThat(run(scene).origin().build()).isEqualTo("build-0");
        assertThat(run(scene).listing().stop()).isEqualTo(found.stop());
        assertThat(run(scene).state().lacksBytes()).isTrue();
    }

    @Test
    void aRunWaitsForMostOfTheCoresRatherThanMoveToAFew() {
        play(scene -> {
            List<Server> upgraded = scene.voters().subList(0, 3);
            restartOn(1, upgraded, scene);
            scene.await("the restart", 60, scene.simulation::isSettled);
            scene.world.partition(upgraded, Scene.seconds(200));
            scene.pass(195);

            assertThat(blockedReason(scene)).contains("waits for a node of its build, build-0");
            scene.finish();
            assertThat(run(scene).origin().earlierBuilds()).isEmpty();
        });
    }

    @Test
    void aRunWaitsOnlyAWhileForTheLastNodeOfItsBuild() {
        play(scene -> {
            Server last = scene.spares().getFirst();
            scene.world.kill(last, false);
            restartOn(1, scene.world.others(List.of(last)), scene);

            assertThat(scene.await(
                            "the new start",
                            240,
                            () -> run(scene).origin().build().equals("build-1")))
                    .isGreaterThan(170);
            scene.world.boot(last);
            scene.finish();
        });
    }

    @Test
    void aRunThatOutgrowsTheLastNodeOfItsBuildMovesOnInsteadOfFailing() {
        play(scene -> {
            Server last = scene.spares().getFirst();
            restartOn(1, scene.world.others(List.of(last)), scene);
            int saved = run(scene).state().results().size();
            scene.await(
                    "a result from the last node",
                    120,
                    () -> run(scene).state().results().size() > saved + 2);

            Objects.requireNonNull(last.node).runOutOfMemory(1);
            scene.finish();

            assertThat(run(scene).origin().build()).isEqualTo("build-1");
        });
    }

    @Test
    void otherBytesFailTheRunAndReplaceNothing() {
        failsOn(Periods.on(4, 1500, 2), "published period-0 with other bytes than were saved");
    }

    @Test
    void soDoFewerResults() {
        failsOn(Periods.on(4, 2), "the 2 results that objects had published were not the");
    }

    private static void failsOn(Subject changed, String symptom) {
        play(scene -> {
            scene.await("more results", 60, () -> run(scene).state().results().size() > 2);
            scene.world.layoutOfBuild = _ -> changed.inShards(scene.world.conditions.shards());
            restartOn(1, scene.world.servers, scene);
            scene.awaitEnd();

            RunRecord run = run(scene);
            assertThat(run.state().phase()).isEqualTo(Phase.FAILED);
            assertThat(run.state().error()).contains("had run on build-0, and was started again on build-1", symptom);
            assertThat(run.state().results())
                    .hasSize(run.origin().earlierBuilds().getFirst().results())
                    .allMatch(saved -> saved.sha256()
                            .equals(Sha256.of(
                                    Objects.requireNonNull(LONG.results().get(saved.name())))));
        });
    }

    private static void play(Consumer<Scene> script) {
        ClusterSimulation.onOwnThread(() -> {
            script.accept(new Scene(LONG, NODES, 1));
            return true;
        });
    }

    private static void restartOn(int build, List<Server> servers, Scene scene) {
        for (Server server : servers) {
            scene.world.kill(server, true);
            server.build = build;
            scene.world.boot(server);
        }
    }

    private static RunRecord run(Scene scene) {
        return scene.world.history.ledger().run(1).orElseThrow();
    }

    private static String blockedReason(Scene scene) {
        return scene.simulation.client.cluster().orElseThrow().runs().getFirst().blockedReason();
    }

    private static boolean hosts(Server server) {
        return Objects.requireNonNull(server.node).hosts(1);
    }

    private static Stream<RetentionClass.Checkpoint> checkpointsOn(Server server) {
        return server.disk.blobs.keySet().stream()
                .map(ModelDisk.Copy::retentionClass)
                .filter(RetentionClass.Checkpoint.class::isInstance)
                .map(RetentionClass.Checkpoint.class::cast);
    }
}
