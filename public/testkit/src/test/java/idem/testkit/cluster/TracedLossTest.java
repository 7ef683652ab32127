package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.run.RunState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TracedLossTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostNodeIsInTheTraceBetweenTheResultsBeforeAndAfter(boolean wasTheLeader) {
        var scene = new Scene(Periods.on(4, 300), 4, 1);
        scene.await("some results", 60, () -> stateOf(scene).results().size() > 20);
        long beforeUs = stateOf(scene).trace().results().getLast().offeredUs();

        scene.world.kill(wasTheLeader ? scene.world.leader() : scene.followers().getFirst(), false);
        scene.await("the end", 600, () -> stateOf(scene).outcome() != null);

        long afterUs = stateOf(scene).trace().results().getLast().offeredUs();
        assertThat(stateOf(scene).trace().losses())
                .singleElement()
                .satisfies(loss -> assertThat(loss.timeUs()).isBetween(beforeUs, afterUs));
    }

    private static RunState stateOf(Scene scene) {
        return scene.world.history.ledger().run(1).orElseThrow().state();
    }
}
