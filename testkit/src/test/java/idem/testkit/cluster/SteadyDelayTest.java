package idem.testkit.cluster;

import static idem.testkit.cluster.Scene.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.ClusterConfig;
import idem.testkit.simulation.Conditions;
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
