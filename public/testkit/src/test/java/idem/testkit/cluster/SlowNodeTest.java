package idem.testkit.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.ClusterConfig;
import idem.engine.run.ExecutionState;
import idem.engine.run.Phase;
import idem.engine.run.RunCommand;
import idem.testkit.simulation.Conditions;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.TasksTest;
import idem.testkit.simulation.Workload;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole nodes, of which one has a tenth of its speed or less. */
class SlowNodeTest {
    private static final Subject JOB = Pipeline.on(8, 1_000);
    private static final int SLOWNESS = 30;

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 9})
    void itLosesEveryShardWithinTwoSecondsAndIsGivenSomeAgainWhenItIsWell(int nodes) {
        var scene = new Scene(JOB, nodes, 1);
        World world = scene.world;
        world.servers.forEach(server -> server.slowness = 1);
        Server slow = scene.followers().getFirst();
        scene.pass(2);
        assertThat(shardsOn(slow, world)).isPositive();

        slow.slowness = 10;
        scene.await("the ejection", 2, () -> shardsOn(slow, world) == 0);
        scene.pass(4);
        assertThat(shardsOn(slow, world)).isZero();
        assertThat(execution(world).recoveries()).isZero();

        slow.slowness = 1;
        scene.await("its return", 15, () -> shardsOn(slow, world) > 0);
    }

    /** A lone shard on a slow node looks just like a heavy one. */
    @ParameterizedTest
    @ValueSource(ints = {1, 6})
    void oneThatWasAlwaysSlowIsNeverGivenAShardNotEvenALostNodesOrByANewLeader(int shardsEach) {
        int nodes = 8;
        var simulation = new ClusterSimulation(JOB, conditions(nodes, shardsEach), ClusterConfig.USUAL_DIRECT_UP_TO, 1);
        World world = simulation.world;
        Server slow = world.servers.getLast();
        slow.slowness = SLOWNESS;
        var gifts = new AtomicInteger();
        world.history.observe(entry -> {
            if (entry.change instanceof Entry.Advance(long _, RunCommand.Reassign _)) {
                gifts.addAndGet((int) shardsOn(slow, world));
            }
        });

        assertThat(simulation.startAfter(Scene.seconds(2))).isTrue();
        awaitMoreResults(simulation);
        world.kill(world.others(List.of(slow, world.leader())).getLast(), true);
        awaitMoreResults(simulation);
        world.kill(world.leader(), true);
        awaitMoreResults(simulation);

        assertThat(execution(world).recoveries()).isGreaterThanOrEqualTo(2);
        assertThat(gifts).hasValue(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void oneThatJoinsARunSickIsNotGivenTheShardsOfANodeThatIsLostJustThen(int seed) {
        var scene = new Scene(JOB, 8, seed);
        World world = scene.world;
        scene.pass(2);
        Server sick = world.addServer();
        sick.slowness = SLOWNESS;
        world.boot(sick);
        scene.await(
                "its admission",
                30,
                () -> world.history.ledger().roster().at(sick.address).isPresent());

        world.kill(
                scene.spares().stream()
                        .filter(server -> server != sick)
                        .findFirst()
                        .orElseThrow(),
                true);

        for (int look = 0; look < 50; look++) {
            scene.pass(0.1);
            assertThat(shardsOn(sick, world)).isZero();
        }
        assertThat(execution(world).recoveries()).isPositive();
    }

    @Test
    void itIsGivenNoCheckpointsAndPassesNoFramesOn() {
        int nodes = 16;
        var scene = new Scene(JOB, nodes, 0, 1);
        World world = scene.world;
        scene.await("a commit", 10, () -> execution(world).committed() > 0);
        Server slow = scene.spares().stream()
                .filter(server -> holdsLayerOfLastCommit(server, world) && passesFramesOn(server, world))
                .findFirst()
                .orElseThrow();

        slow.slowness = SLOWNESS;
        scene.await("the ejection", 3, () -> shardsOn(slow, world) == 0);
        int ejectedIn = execution(world).epoch();
        scene.await("a whole commit", 30, () -> execution(world).committed() > ejectedIn);

        assertThat(holdsLayerOfLastCommit(slow, world)).isFalse();
        assertThat(passesFramesOn(slow, world)).isFalse();
    }

    @Test
    void oneThatHasNoShardsIsSparedFramesAtOnceToo() {
        var scene = new Scene(JOB, 16, 0, 1);
        World world = scene.world;
        Server slow = scene.spares().stream()
                .filter(server -> passesFramesOn(server, world))
                .findFirst()
                .orElseThrow();
        var _ = scene.simulation.client.ask(new Request.Drain(slow.address, true), Reply.Done.class);
        scene.await("its last move", 30, () -> shardsOn(slow, world) == 0);
        scene.pass(4);
        int committed = execution(world).committed();
        scene.await("the next commit", 30, () -> execution(world).committed() > committed);
        assertThat(isSpared(slow, world)).isFalse();
        int epoch = execution(world).epoch();

        slow.slowness = SLOWNESS;

        scene.await("its being spared", 1, () -> isSpared(slow, world));
        assertThat(execution(world).epoch()).isEqualTo(epoch);
    }

    @Test
    void itBorrowsNoTasks() {
        Subject tasks = Workload.sized(TasksTest.Paced.class, "steps=600", "lag=600", "work=3000")
                .subject();
        var simulation = new ClusterSimulation(tasks, conditions(5, 1), ClusterConfig.USUAL_DIRECT_UP_TO, 1);
        World world = simulation.world;
        Server slow = world.servers.getLast();
        slow.slowness = SLOWNESS;

        assertThat(simulation.startAfter(Scene.seconds(2))).isTrue();
        simulation.await("too few tasks were lent", Scene.seconds(60), () -> simulation.client.results.size() >= 200);

        assertThat(world.servers.stream()
                        .filter(server -> requireNonNull(server.node).count("tasks_borrowed") > 0))
                .hasSize(3)
                .doesNotContain(slow);
    }

    @Test
    void aNewLeaderKnowsOfItBeforeItHasHeardFromIt() {
        var simulation = new ClusterSimulation(JOB, conditions(8, 6), ClusterConfig.USUAL_DIRECT_UP_TO, 1);
        World world = simulation.world;
        Server slow = world.servers.getLast();
        slow.slowness = SLOWNESS;
        assertThat(simulation.startAfter(Scene.seconds(2))).isTrue();
        awaitMoreResults(simulation);

        world.kill(world.leader(), true);
        world.pause(slow, Scene.seconds(0.7));
        simulation.await(
                "no recovery", Scene.seconds(10), () -> execution(world).recoveries() > 0);

        assertThat(shardsOn(slow, world)).isZero();
    }

    @Test
    void aClusterThatSlowsDownAsAWholeLosesNoNode() {
        int nodes = 8;
        var scene = new Scene(JOB, nodes, 1);
        World world = scene.world;

        world.servers.forEach(server -> server.slowness *= 10);

        for (int look = 0; look < 100; look++) {
            scene.pass(0.2);
            assertThat(world.servers).noneMatch(server -> isSpared(server, world));
        }
    }

    /** The run then goes at that node's pace, which at a thirtieth of the speed is about five results a minute. */
    @ParameterizedTest
    @CsvSource({"10, 10", "30, 2"})
    void aRunThatFillsAHeapWithoutItTakesItBackInsteadOfFailing(int slowness, int results) {
        var scene = new Scene(JOB, 2, 1);
        World world = scene.world;
        Server slow = scene.followers().getFirst();
        world.leader().slowness = 1;
        slow.slowness = slowness;
        scene.await("the ejection", 3, () -> shardsOn(slow, world) == 0);
        scene.pass(1);

        requireNonNull(world.leader().node).runOutOfMemory(1);

        scene.await("its return", 5, () -> shardsOn(slow, world) > 0);
        awaitMoreResults(scene.simulation, results);
        assertThat(shardsOn(slow, world)).isPositive();
        assertThat(world.history.run().orElseThrow().phase()).isEqualTo(Phase.RUNNING);
    }

    private static void awaitMoreResults(ClusterSimulation simulation) {
        awaitMoreResults(simulation, 10);
    }

    private static void awaitMoreResults(ClusterSimulation simulation, int results) {
        int wanted = simulation.client.results.size() + results;
        simulation.await("no more results came", Scene.seconds(60), () -> simulation.client.results.size() >= wanted);
        assertThat(simulation.world.violations).isEmpty();
    }

    private static boolean holdsLayerOfLastCommit(Server server, World world) {
        ExecutionState execution = execution(world);
        return execution
                .layersInUse()
                .filter(layer -> layer.epoch() == execution.committed())
                .anyMatch(layer ->
                        layer.blob().holders().contains(recordOf(server, world).disk()));
    }

    private static boolean passesFramesOn(Server server, World world) {
        List<Server> others = world.others(List.of(server));
        return others.stream()
                .anyMatch(from -> others.stream()
                        .filter(to -> to != from)
                        .anyMatch(to -> requireNonNull(from.node)
                                .transport
                                .firstHop(to.address)
                                .equals(server.address)));
    }

    private static boolean isSpared(Server server, World world) {
        return requireNonNull(world.leader().node).transport.grid().isDedicated(server.address);
    }

    private static long shardsOn(Server server, World world) {
        int node = recordOf(server, world).node();
        return Arrays.stream(execution(world).nodes())
                .filter(owner -> owner == node)
                .count();
    }

    private static NodeRecord recordOf(Server server, World world) {
        return world.history.ledger().roster().at(server.address).orElseThrow();
    }

    private static ExecutionState execution(World world) {
        return world.history.run().orElseThrow().execution();
    }

    private static Conditions conditions(int nodes, int shardsEach) {
        Conditions usual = Conditions.standard(nodes);
        return new Conditions(
                nodes,
                shardsEach * nodes,
                usual.settings(),
                usual.clockStepNs(),
                0,
                usual.latencyNs(),
                usual.syncNs(),
                0,
                0,
                0);
    }
}
