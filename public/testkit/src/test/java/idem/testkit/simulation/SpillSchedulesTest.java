package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The schedules of {@link SchedulesTest} and {@link PreemptionsTest}, on nodes that may spill. It takes the same properties. */
class SpillSchedulesTest {
    private static final int SCHEDULES_EACH = Integer.getInteger("idem.schedules", 50);
    private static final int THREADS = Math.min(10, Runtime.getRuntime().availableProcessors());
    private static final Coverage TOTAL = new Coverage();

    static Stream<Workload> workloads() {
        return Stream.concat(
                SchedulesTest.workloads(),
                Stream.of(
                        Workload.sized(LargeValuesTest.Heirlooms.class),
                        Workload.sized(Almanacs.class),
                        Scribes.workload()));
    }

    @ParameterizedTest
    @MethodSource("workloads")
    void everyScheduleKeepsEveryPromise(Workload workload) {
        Subject subject = workload.subject();

        search(
                workload,
                SCHEDULES_EACH,
                seed -> Simulation.run(subject, Conditions.drawWithSpills(new Dice(seed)), seed));
        search(workload, SCHEDULES_EACH / 5, seed -> Simulation.runRented(subject, Conditions::drawWithSpills, seed));
    }

    @AfterAll
    static void theFaultsReachedTheSpills() {
        assertThat(TOTAL.counts())
                .containsKeys(
                        "spilled pages read back", "spills that could not be written", "spills that could not be read");
    }

    private static void search(Workload workload, int schedules, LongFunction<Verdict> schedule) {
        Campaign campaign = Campaign.run(schedule, SchedulesTest.firstSeedOf(workload), schedules, THREADS);

        campaign.coverage().counts().forEach(TOTAL::add);
        assertThat(campaign.failures()).isEmpty();
    }
}
