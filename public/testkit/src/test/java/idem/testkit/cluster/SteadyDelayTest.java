package idem.testkit.cluster;

import static idem.testkit.cluster.Scene.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.ClusterConfig;
import idem.testkit.simulation.Conditions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever a node sends takes so many seconds to arrive, for good. */
class SteadyDelayTest {
    @ParameterizedTest
    @CsvSource({"6, 0.3", "3, 0.8", "7, 2"})
    void aClusterFormsAndFinishesARun(int nodes, double delay) {
        var simulation = new ClusterSimulation(
                Periods.on(nodes, 3), Conditions.standard(nodes), ClusterConfig.USUAL_DIRECT_UP_TO, 1);
        simulation.world.servers.forEach(server -> server.delayNs = seconds(delay));

        if (simulation.start()) {
            simulation.finish(() -> true);
        }

        assertThat(simulation.world.violations).isEmpty();
    }

    @Test
    void aClusterFormsWithThreeSecondsEachWay() {
        var simulation =
                new ClusterSimulation(Periods.on(5, 3), Conditions.standard(5), ClusterConfig.USUAL_DIRECT_UP_TO, 1);
        simulation.world.servers.forEach(server -> server.delayNs = seconds(3));

        boolean settled = simulation.holdsWithin(seconds(1000), simulation::isSettled);

        assertThat(simulation.world.violations).isEmpty();
        assertThat(settled).as("it settled").isTrue();
    }

    @Test
    void aSlowNodeThatHasDiedDoesNotDelayTheVerdictOnAnother() {
        var scene = new Scene(Periods.on(2, 2), 5, 1);
        scene.finish();
        Server slow = scene.followers().getFirst();
        List<Server> paused = List.of(scene.followers().getLast());
        slow.delayNs = seconds(4);
        scene.pass(40);
        scene.world.kill(slow, true);
        scene.pass(3);
        scene.verdicts.clear();

        scene.world.pause(paused.getFirst(), seconds(300));

        double took = scene.await("the verdict", 300, () -> scene.verdicts.cover(paused));
        assertThat(took).as("seconds until the verdict").isLessThan(10);
    }

    /** Each finds the other's every answer half a minute late, and takes timeouts of minutes. */
    @Test
    void votersThatWerePausedInTurnsSoonElectALeader() {
        var scene = new Scene(Periods.on(2, 2), 2, 1);
        scene.finish();
        for (int turn = 1; turn <= 16; turn++) {
            scene.world.pause(scene.world.servers.get(turn % 2), seconds(30));
            scene.pass(29.5);
        }
        long term = scene.term();

        double took = scene.await("a leader", 300, () -> scene.term() > term);

        assertThat(took).as("seconds until an election").isLessThan(20);
    }

    /** This is how a starved machine looks from outside. */
    @Test
    void aDelayThatComesAndGoesDoesNotKeepRestartingTheReplicas() {
        var scene = new Scene(Periods.on(2, 2), 3, 1);
        scene.finish();
        long before = scene.world.coverage.of("servers started");

        for (int spell = 0; spell < 20; spell++) {
            scene.world.servers.forEach(server -> server.delayNs = seconds(1));
            scene.pass(9);
            scene.world.servers.forEach(server -> server.delayNs = 0);
            scene.pass(3);
        }

        assertThat(scene.world.coverage.of("servers started") - before).isLessThanOrEqualTo(6);
    }

    @ParameterizedTest
    @CsvSource({"3, 3", "7, 3", "5, 4"})
    void aRunEndsUnderALongDelay(int nodes, double delay) {
        var scene = new Scene(Periods.on(nodes, 4), nodes, 1);
        scene.world.servers.forEach(server -> server.delayNs = seconds(delay));

        scene.await("the end", 2000, () -> scene.simulation.client.stopped().isPresent());
    }

    @ParameterizedTest
    @CsvSource({"9, 1, 2", "9, 3, 2", "9, 7, 2", "9, 4, 0.8"})
    void aRunEndsThoughOnlySomeNodesAreSlow(int nodes, int slow, double delay) {
        var scene = new Scene(Periods.on(nodes, 12), nodes, 1);
        scene.world.dice.shuffled(scene.world.servers).stream()
                .limit(slow)
                .forEach(server -> server.delayNs = seconds(delay));

        scene.finish();
    }

    @ParameterizedTest
    @CsvSource({"3, 48, 0.8", "7, 48, 2", "9, 0, 2"})
    void aRunOutlivesTheDelaysOnsetAndThenItsLeader(int nodes, int directUpTo, double delay) {
        var scene = new Scene(Periods.on(nodes, 12), nodes, directUpTo, 1);
        scene.world.servers.forEach(server -> server.delayNs = seconds(delay));
        scene.pass(30 * delay);
        Server leader = scene.world.leader();
        scene.world.kill(leader, false);
        scene.pass(10 * delay);
        scene.world.boot(leader);

        scene.finish();
    }
}
