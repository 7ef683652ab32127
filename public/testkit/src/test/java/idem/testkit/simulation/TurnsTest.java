package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.host.HostSettings;
import idem.examples.turns.Arbiter;
import idem.examples.turns.Rally;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Objects that take turns, each in a shard of its own, on machines whose workers take up to 2 ms to wake. */
class TurnsTest {
    private static final long CLOCK_STEP_NS = 500;

    /** Each hands over 20,000 times. */
    static Stream<Workload> workloads() {
        return Stream.of(
                Workload.sized(Rally.class, "rounds=10000"),
                Workload.sized(idem.examples.turns.Ring.class, "stations=8", "rounds=2500"),
                Workload.sized(Arbiter.class, "clients=4", "rounds=2500"));
    }

    @ParameterizedTest
    @MethodSource("workloads")
    void briefTurnsOnOneMachineWakeNoWorkerAndLogNoBatchEach(Workload workload) {
        var script = new Script(workload, conditions(MS / 50));
        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.cluster.timeline.nowNs()).isLessThan(2 * SECOND);
        assertThat(script.count("peak_backlog_bytes")).isLessThan(20_000 * 50);
    }

    @Test
    void turnsThatAreNotBriefStillHandTheirWorkerOn() {
        var script = new Script(Workload.sized(Rally.class, "rounds=10000"), conditions(1));
        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.cluster.timeline.nowNs()).isLessThan(3 * SECOND);
    }

    /** Its clock is slow enough for faults to strike in the midst of the shortcuts. */
    @ParameterizedTest
    @MethodSource("workloads")
    void shortcutsKeepEveryPromiseUnderFaults(Workload workload) {
        Subject subject = workload.subject();
        var settings = new HostSettings(
                1, 1 << 20, HostSettings.of(1, 1 << 28).tuning().withBriefTurnNs(20 * MS));
        var conditions = new Conditions(3, 8, settings, MS / 2, MS, MS, MS, SECOND / 2, 8, 3 * SECOND);
        LongStream.range(0, Long.getLong("idem.schedules", 3))
                .forEach(seed -> assertThat(new Simulation(subject, conditions, seed)
                                .finish()
                                .violations())
                        .as("seed " + seed)
                        .isEmpty());
    }

    static Stream<Workload> shortWorkloads() {
        return Stream.of(
                Workload.sized(Rally.class, "rounds=60"), Workload.sized(Arbiter.class, "clients=4", "rounds=15"));
    }

    @ParameterizedTest
    @MethodSource("shortWorkloads")
    void soDoTheyUnderAnyConditions(Workload workload) {
        long firstSeed = Integer.toUnsignedLong(workload.toString().hashCode()) * 100_000;
        int schedules = Integer.getInteger("idem.schedules", 50);

        assertThat(Campaign.run(workload.subject(), firstSeed, schedules, 2).failures())
                .isEmpty();
    }

    private static Conditions conditions(long briefTurnNs) {
        var settings = new HostSettings(
                1, 1 << 30, HostSettings.of(1, 1 << 28).tuning().withBriefTurnNs(briefTurnNs));
        return new Conditions(1, 8, settings, CLOCK_STEP_NS, 2 * MS, MS / 10, MS, SECOND, 0, 0);
    }
}
