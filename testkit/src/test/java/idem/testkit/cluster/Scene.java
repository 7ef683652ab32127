package idem.testkit.cluster;

import idem.cluster.transport.ClusterConfig;
import idem.testkit.simulation.Conditions;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Timeline;
import java.util.List;
import java.util.function.BooleanSupplier;

/** A simulated cluster under the main job's conditions, in which a test strikes when and where it likes. */
final class Scene {
    final ClusterSimulation simulation;
    final World world;
    final Verdicts verdicts;

    /** Returns once the run has saved a result. */
    Scene(Subject subject, int nodes, int directUpTo, long seed) {
        simulation = new ClusterSimulation(subject, Conditions.standard(nodes), directUpTo, seed);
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

    List<Server> voters() {
        return world.history.seats().stream()
                .map(seat -> world.serverAt(seat.address()))
                .toList();
    }

    List<Server> followers() {
        return voters().stream().filter(voter -> voter != world.leader()).toList();
    }

    /** Lists the nodes without a seat, in a random order. */
    List<Server> spares() {
        return world.dice.shuffled(world.others(voters()));
    }

    long term() {
        return world.history.end().term();
    }

    private void check() {
        if (!world.violations.isEmpty()) {
            throw new AssertionError(world.violations.toString());
        }
    }
}
