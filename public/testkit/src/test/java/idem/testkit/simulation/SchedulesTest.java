package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.Locale;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random schedules of faults. The properties {@code idem.tangles}, {@code idem.braids} and {@code idem.schedules} make a longer search, and
 * {@code idem.skip} passes over each program's first seeds, for a fresh one.
 */
class SchedulesTest {
    private static final int TANGLES = Integer.getInteger("idem.tangles", 14);
    private static final int BRAIDS = Integer.getInteger("idem.braids", 8);
    private static final int SCHEDULES_EACH = Integer.getInteger("idem.schedules", 50);
    private static final int SKIPPED_EACH = Integer.getInteger("idem.skip", 0);
    private static final int THREADS = Math.min(10, Runtime.getRuntime().availableProcessors());
    private static final Coverage TOTAL = new Coverage();

    static Stream<Workload> workloads() {
        return Stream.of(
                        Workload.examples().stream(),
                        LongStream.range(0, TANGLES).mapToObj(index -> Workload.tangle(10 + index)),
                        Stream.of(Workload.laggingCatLoss()),
                        LongStream.range(0, TANGLES / 4).mapToObj(index -> Workload.tangleWithTasks(10 + index)),
                        LongStream.range(0, BRAIDS).mapToObj(Workload::braid))
                .flatMap(workloads -> workloads);
    }

    static long firstSeedOf(Workload workload) {
        return Integer.toUnsignedLong(workload.toString().hashCode()) * 100_000 + SKIPPED_EACH;
    }

    @ParameterizedTest
    @MethodSource("workloads")
    void everyScheduleKeepsEveryPromise(Workload workload) {
        Campaign campaign = Campaign.run(workload.subject(), firstSeedOf(workload), SCHEDULES_EACH, THREADS);
        campaign.coverage().counts().forEach(TOTAL::add);
        if (!campaign.failures().isEmpty()) {
            fail(campaign.describeFailure(seed -> "./idem simulate " + workload + " --seed " + seed));
        }
    }

    @AfterAll
    static void theFaultsStruckWhileThereWasSomethingToLose() {
        TOTAL.counts().forEach((what, count) -> System.out.printf(Locale.ROOT, "%,10d  %s%n", count, what));
        long runs = TOTAL.of("runs finished");
        assertThat(TOTAL.of("epochs committed")).isGreaterThan(6 * runs);
        assertThat(TOTAL.of("recoveries from a lost node")).isGreaterThan(runs);
        assertThat(TOTAL.of("shards restored from a checkpoint")).isGreaterThan(2 * runs);
        assertThat(TOTAL.of("shards recovered with an interim checkpoint")).isGreaterThan(runs / 5);
        assertThat(TOTAL.of("shards moved with an interim checkpoint")).isGreaterThan(runs / 20);
        assertThat(TOTAL.counts())
                .containsKeys("epochs committed, widening a stall", "recoveries from a lost checkpoint", "runs failed");
    }
}
