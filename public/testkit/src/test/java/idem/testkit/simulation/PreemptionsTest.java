package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.Locale;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The schedules of {@link SchedulesTest}, on rented machines. The property {@code idem.schedules} makes a longer search. */
class PreemptionsTest {
    private static final int SCHEDULES_EACH = Integer.getInteger("idem.schedules", 10);
    private static final int THREADS = Math.min(10, Runtime.getRuntime().availableProcessors());
    private static final Coverage TOTAL = new Coverage();

    @ParameterizedTest
    @MethodSource("idem.testkit.simulation.SchedulesTest#workloads")
    void everyScheduleKeepsEveryPromise(Workload workload) {
        Subject subject = workload.subject();
        long firstSeed = Integer.toUnsignedLong(workload.toString().hashCode()) * 100_000;

        Campaign campaign =
                Campaign.run(seed -> Simulation.runRented(subject, seed), firstSeed, SCHEDULES_EACH, THREADS);

        campaign.coverage().counts().forEach(TOTAL::add);
        if (!campaign.failures().isEmpty()) {
            fail(campaign.describeFailure(seed -> "./idem simulate " + workload + " --rented --seed " + seed));
        }
    }

    /** In this schedule a checkpoint is out of reach for half a minute, in an epoch in which it has itself become the fallback. */
    @Test
    void aRunDoesNotCutItsWaitShortForAFallbackThatIsGone() {
        Subject subject = Workload.tangle(901).subject();

        assertThat(Campaign.run(seed -> Simulation.runRented(subject, seed), 77_000_074, 1, 1)
                        .failures())
                .isEmpty();
    }

    @AfterAll
    static void theSchedulesReachedWhatIsOnlyForRentedMachines() {
        TOTAL.counts().forEach((what, count) -> System.out.printf(Locale.ROOT, "%,10d  %s%n", count, what));
        long runs = TOTAL.of("runs finished");

        assertThat(TOTAL.of("epochs committed without a lost node")).isGreaterThan(runs / 10);
        assertThat(TOTAL.of("returns to a fallback")).isGreaterThan(runs / 10);
    }
}
