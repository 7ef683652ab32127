package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.host.HostSettings;
import idem.engine.run.Phase;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Races between a host and its shards, which other schedules miss since no worker runs in the middle of a handler. */
class EagerWorkersTest {
    private static final int SHARDS = 12;
    private static final Conditions SLOW_DISKS = new Conditions(
            3, SHARDS, new HostSettings(1, 1 << 30, Script.TUNING), MS / 10, MS, MS, 20 * SECOND, SECOND, 0, 0);

    /** A host tells its shards of a new epoch one by one, so one may give up a blob that another still waits for. */
    @Test
    void aShardThatHearsOfItFirstDoesNotFailItsNeighbours() {
        var script = new Script(Workload.example("stencil"), SLOW_DISKS);
        Cluster cluster = script.cluster;
        script.runUntil(() -> script.count("checkpoints") == SHARDS);
        cluster.eager = true;
        script.restart(cluster.machines.getLast());

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().phase()).isEqualTo(Phase.FINISHED);
        assertThat(script.state().recoveries()).isOne();
    }

    @ParameterizedTest
    @ValueSource(longs = {40, 41, 42})
    void randomSchedulesKeepEveryPromise(long tangle) {
        Subject subject = Workload.tangle(tangle).subject();
        LongStream.range(100 * tangle, 100 * tangle + 25).forEach(seed -> {
            var simulation = new Simulation(subject, Conditions.draw(new Dice(seed)), seed);
            simulation.cluster.eager = true;
            assertThat(simulation.finish().violations()).as("seed %d", seed).isEmpty();
        });
    }
}
