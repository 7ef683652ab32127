package idem.testkit.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import idem.testkit.simulation.Conditions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The view that shows a forgotten worker under its new number races the answer that gives it that number. */
class ReturningWorkersTest {
    private static final int NODES = 12;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void eachTakesItsNewNumber(long seed) {
        var scene = new Scene(Periods.on(2, 5), Conditions.standard(NODES), new Fleet(3, 0), seed);
        World world = scene.world;
        scene.finish();

        world.partition(world.workers(), Scene.seconds(70));
        scene.await(
                "their being forgotten",
                70,
                () -> world.history.ledger().roster().members() == 3);
        scene.await("their return", 100, () -> world.history.ledger().roster().members() == NODES);
        scene.pass(15);

        assertThat(world.workers())
                .allSatisfy(worker -> assertThat(
                                requireNonNull(worker.node).member.hosts().orElseThrow())
                        .extracting("node")
                        .isEqualTo(world.history
                                .ledger()
                                .roster()
                                .at(worker.address)
                                .orElseThrow()
                                .node()));
    }
}
