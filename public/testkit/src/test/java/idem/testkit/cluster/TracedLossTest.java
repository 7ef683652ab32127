package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.engine.run.RunState;
import idem.engine.trace.Setback;
import org.junit.jupiter.api.Test;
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

    @Test
    void aSlowNodeIsNamedInTheStatusAndInTheTraceWithTheShardsThatItHad() {
        var scene = new Scene(Pipeline.on(8, 1_000), 8, 1);
        Server slow = scene.spares().getFirst();
        int node = scene.world
                .history
                .ledger()
                .roster()
                .at(slow.address)
                .orElseThrow()
                .node();

        slow.slowness = 30;
        scene.pass(5);

        assertThat(stateOf(scene).trace().setbacks())
                .filteredOn(setback -> setback.kind() == Setback.Kind.SLOW_NODE)
                .singleElement()
                .matches(setback -> setback.node() == node && setback.shards() > 0 && setback.lengthUs() >= 1_000_000);
        var status = scene.simulation.client.ask(new Request.Status(), Reply.Status.class);
        scene.await("the status", 5, status::isDone);
        assertThat(status.join().status().slowNodes()).containsExactly(node);
    }

    private static RunState stateOf(Scene scene) {
        return scene.world.history.ledger().run(1).orElseThrow().state();
    }
}
