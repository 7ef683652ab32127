package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import idem.testkit.simulation.Campaign;
import idem.testkit.simulation.Coverage;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Workload;
import java.util.Locale;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random schedules with rolling upgrades among the faults. The property {@code idem.schedules} makes a longer search. */
class UpgradeSchedulesTest {
    private static final int SCHEDULES_EACH = Integer.getInteger("idem.schedules", 5);
    private static final int THREADS = Math.min(6, Runtime.getRuntime().availableProcessors());
    private static final Coverage TOTAL = new Coverage();

    @ParameterizedTest
    @MethodSource("idem.testkit.cluster.ClusterSchedulesTest#workloads")
    void everyScheduleKeepsEveryPromise(Workload workload) {
        Subject subject = workload.subject();
        long firstSeed = Integer.toUnsignedLong(workload.toString().hashCode()) * 100_000;
        Campaign campaign = Campaign.run(
                seed -> ClusterSimulation.runUpgraded(subject, 0, seed), firstSeed, SCHEDULES_EACH, THREADS);
        campaign.coverage().counts().forEach(TOTAL::add);
        if (!campaign.failures().isEmpty()) {
            fail(campaign.describeFailure(
                    seed -> "./idem simulate " + workload + " --nodes 0 --upgrade --seed " + seed));
        }
    }

    @AfterAll
    static void runsWereStartedAgain() {
        TOTAL.counts().forEach((what, count) -> System.out.printf(Locale.ROOT, "%,10d  %s%n", count, what));
        assertThat(TOTAL.of("runs started again on another build")).isPositive();
    }
}
