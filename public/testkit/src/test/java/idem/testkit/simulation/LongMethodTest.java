package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.testkit.cluster.ClusterSimulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules of {@code fanout} whose one long method used to outlast the watchdog. */
class LongMethodTest {
    static final long SLOWEST_SEED = 367250707400114L;

    private static final Workload FANOUT = Workload.example("fanout");

    @ParameterizedTest
    @ValueSource(
            longs = {
                367250707400095L,
                SLOWEST_SEED,
                367250707400251L,
                367250707400597L,
                367250707400639L,
                367250707400846L
            })
    void aSlowNodeGetsThroughALongMethod(long seed) {
        Verdict verdict = Simulation.run(FANOUT.subject(), seed);
        assertThat(verdict.violations()).isEmpty();
        assertThat(verdict.coverage().of("runs finished")).isOne();
    }

    /** These have slices of one poll, a quantum of about ten turns, and a slow clock on a slow machine. */
    @ParameterizedTest
    @ValueSource(longs = {367250707450681L, 367250707450782L})
    void soDoesAWholeNode(long seed) {
        Verdict verdict = ClusterSimulation.run(FANOUT.subject(), 0, seed);

        assertThat(verdict.violations()).isEmpty();
        assertThat(verdict.coverage().of("runs finished")).isOne();
    }

    @Test
    void soDoesOneWithTheSlowestWorkersAndTheShortestSlices() {
        assertThat(Trials.loopAtTheSlowestPace()).isEmpty();
    }
}
