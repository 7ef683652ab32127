package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.ClusterConfig;
import idem.testkit.simulation.Conditions;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Timeline;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** A simulated cluster under the main job's conditions, in which a test strikes when and where it likes. */
final class Scene {
    final ClusterSimulation simulation;
    final World world;
    final Verdicts verdicts;

    /** Returns once the run has saved a result. */
    Scene(Subject subject, int nodes, int directUpTo, long seed) {
        this(subject, Conditions.standard(nodes), directUpTo, Fleet.ALL_SERVERS, seed);
    }

    Scene(Subject subject, Conditions conditions, Fleet fleet, long seed) {
        this(subject, conditions, ClusterConfig.USUAL_DIRECT_UP_TO, fleet, seed);
    }

    private Scene(Subject subject, Conditions conditions, int directUpTo, Fleet fleet, long seed) {
        this(new ClusterSimulation(subject, conditions, directUpTo, fleet, seed));
    }

    Scene(ClusterSimulation simulation) {
        this.simulation = simulation;
        world = simulation.world;
        verdicts = new Verdicts(world);
        simulation.start();
        await("the first result", 60, () -> !simulation.client.results.isEmpty());
    }

    Scene(Subject subject, int nodes, long seed) {
        this(subject, nodes, ClusterConfig.USUAL_DIRECT_UP_TO, seed);
    }

    static long seconds(double seconds) {
        return (long) (seconds * Timeline.SECOND);
    }

    /** Stops at the very event that makes the condition hold. */
    static void stepUntil(World world, BooleanSupplier condition) {
        for (long deadlineNs = world.timeline.nowNs() + seconds(120); !condition.getAsBoolean(); ) {
            assertThat(world.timeline.nowNs()).as("the time of the moment").isLessThan(deadlineNs);
            world.timeline.step();
        }
    }

    void pass(double seconds) {
        simulation.holdsWithin(seconds(seconds), () -> false);
        check();
    }

    /** Returns how many seconds it took. */
    double await(String what, double mostSeconds, BooleanSupplier condition) {
        long startNs = world.timeline.nowNs();
        simulation.await(what + " did not come", seconds(mostSeconds), condition);
        check();
        return StandardFaults.seconds(world.timeline.nowNs() - startNs);
    }

    void awaitEnd() {
        await("the end", 600, () -> simulation.client.stopped().isPresent());
    }

    /** Lets the run end and the cluster settle, and holds them to every promise. */
    void finish() {
        simulation.finish(() -> true);
        check();
    }

    /** Restarts a voter, and returns once it has a new replica in place of the old, or has reopened that. */
    void restart(Server voter) {
        Set<String> old = Set.copyOf(voter.disk.replicas.keySet());
        world.kill(voter, true);
        world.boot(voter);
        LogPosition before = world.history.end();
        await(
                "the restarted voter",
                30,
                () -> world.history.end().compareTo(before) > 0 && hasNewReplica(voter, old, before.term()));
        pass(2);
    }

    void cutPower() {
        world.servers.forEach(server -> world.kill(server, false));
    }

    void remove(Server server) {
        var removed = simulation.client.ask(new Request.Remove(server.address), Reply.Done.class);
        await("the removal", 120, removed::isDone);
    }

    List<Server> voters() {
        return world.history.replicas().stream()
                .map(replica -> world.serverAt(replica.address()))
                .toList();
    }

    List<Server> followers() {
        return voters().stream().filter(voter -> voter != world.leader()).toList();
    }

    /** Lists the nodes without a replica, in a random order. */
    List<Server> spares() {
        return world.dice.shuffled(world.others(voters()));
    }

    long term() {
        return world.history.end().term();
    }

    private boolean hasNewReplica(Server voter, Set<String> old, long oldTerm) {
        boolean replaced = voters().contains(voter) && Collections.disjoint(old, voter.disk.replicas.keySet());
        return replaced
                || voter.disk.replicas.values().stream()
                        .anyMatch(replica -> replica.log().term() > oldTerm);
    }

    private void check() {
        if (!world.violations.isEmpty()) {
            throw new AssertionError(world.violations.toString());
        }
    }
}
