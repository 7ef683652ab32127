package idem.testkit.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.ClusterConfig;
import idem.engine.run.ExecutionState;
import idem.testkit.simulation.Conditions;
import idem.testkit.simulation.Timeline;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A large cluster in which a tenth of the machines lose a quarter of their time to their hypervisors, in stalls too short to make them slow. */
class StolenTimeTest {
    private static final int NODES = Integer.getInteger("idem.nodes", 100);
    private static final long SEED = Long.getLong("idem.seed", 1);
    private static final int MOST_STALL_MS = 350;

    @Test
    void theyHandTheirShardsOverAndTheRunRegainsItsPace() {
        var simulation = new ClusterSimulation(
                Pipeline.on(NODES, 5_000), Conditions.standard(NODES), ClusterConfig.USUAL_DIRECT_UP_TO, SEED);
        World world = simulation.world;
        world.servers.forEach(server -> server.stolenNs = 0L);
        assertThat(simulation.start()).isTrue();
        simulation.await("no result came", Scene.seconds(60), () -> !simulation.client.results.isEmpty());
        int calm = resultsIn(3, simulation);
        List<Server> victims = world.servers.subList(NODES - NODES / 10, NODES);
        assertThat(victims).allMatch(victim -> ownsShards(victim, world));

        victims.forEach(victim -> stallAgainAndAgain(victim, world));
        int stalled = resultsIn(3, simulation);
        simulation.await(
                "they kept their shards",
                Scene.seconds(16),
                () -> victims.stream().noneMatch(victim -> ownsShards(victim, world)));
        // The nodes that took their shards are too busy, until the next round of moves.
        simulation.holdsWithin(Scene.seconds(6), () -> false);
        int relieved = resultsIn(3, simulation);

        System.out.printf(
                Locale.ROOT, "results in 3 s: %d calm, %d with stalls, %d relieved%n", calm, stalled, relieved);
        assertThat(relieved).isGreaterThan(calm * 9 / 10);
        assertThat(execution(world).recoveries()).isZero();
        assertThat(victims)
                .allMatch(victim ->
                        requireNonNull(world.leader().node).transport.grid().isDedicated(victim.address));

        world.kill(world.leader(), true);
        assertThat(resultsIn(5, simulation)).isPositive();
        assertThat(victims).noneMatch(victim -> ownsShards(victim, world));
        assertThat(world.violations).isEmpty();
    }

    @Test
    void theyStillBorrowTasks() {
        var simulation = new ClusterSimulation(
                Pipeline.on(NODES, 5_000, 24), Conditions.standard(NODES), ClusterConfig.USUAL_DIRECT_UP_TO, SEED);
        World world = simulation.world;
        world.servers.forEach(server -> server.stolenNs = 0L);
        List<Server> victims = world.servers.subList(NODES - NODES / 7, NODES);
        victims.forEach(victim -> stallAgainAndAgain(victim, world));
        assertThat(simulation.startAfter(Scene.seconds(16))).isTrue();
        simulation.await("no result came", Scene.seconds(60), () -> !simulation.client.results.isEmpty());

        System.out.println("results in 5 s: " + resultsIn(5, simulation));
        assertThat(victims).noneMatch(victim -> ownsShards(victim, world)).allMatch(victim -> borrowedBy(victim) > 0);
        assertThat(world.violations).isEmpty();
    }

    private static long borrowedBy(Server server) {
        return requireNonNull(server.node).count("tasks_borrowed");
    }

    private static void stallAgainAndAgain(Server server, World world) {
        long stallNs = world.dice.upTo(MOST_STALL_MS) * Timeline.MS;
        world.pause(server, stallNs);
        server.stolenNs = requireNonNull(server.stolenNs) + stallNs;
        world.timeline.after(
                stallNs + world.dice.upTo(3 * MOST_STALL_MS) * Timeline.MS, () -> stallAgainAndAgain(server, world));
    }

    private static int resultsIn(double seconds, ClusterSimulation simulation) {
        int before = simulation.client.results.size();
        simulation.holdsWithin(Scene.seconds(seconds), () -> false);
        return simulation.client.results.size() - before;
    }

    private static boolean ownsShards(Server server, World world) {
        int node =
                world.history.ledger().roster().at(server.address).orElseThrow().node();
        return IntStream.of(execution(world).nodes()).anyMatch(owner -> owner == node);
    }

    private static ExecutionState execution(World world) {
        return world.history.run().orElseThrow().execution();
    }
}
