package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.fail;

import idem.testkit.simulation.Campaign;
import idem.testkit.simulation.Coverage;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Verdict;
import idem.testkit.simulation.Workload;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random schedules of faults on whole nodes. The properties {@code idem.schedules} and {@code idem.large} make a longer
 * search, on few nodes and on many, and {@code idem.skip} passes over each program's first seeds, for a fresh one.
 */
@Execution(ExecutionMode.CONCURRENT)
class ClusterSchedulesTest {
    private static final int SCHEDULES_EACH = Integer.getInteger("idem.schedules", 12);
    private static final int LARGE_SCHEDULES = Integer.getInteger("idem.large", 2);
    private static final int SKIPPED_EACH = Integer.getInteger("idem.skip", 0);
    private static final int THREADS = Math.min(6, Runtime.getRuntime().availableProcessors());
    private static final Coverage TOTAL = new Coverage();

    static Stream<Workload> workloads() {
        return Stream.concat(Workload.examples().stream(), Stream.of(Workload.tangle(10), Workload.tangle(11)));
    }

    @Execution(ExecutionMode.SAME_THREAD)
    @ParameterizedTest
    @MethodSource("workloads")
    void everyScheduleKeepsEveryPromise(Workload workload) {
        search(workload, 0, SCHEDULES_EACH);
    }

    @Test
    void soDoesEveryScheduleOfAGrid() {
        search(Workload.example("stencil"), 64, LARGE_SCHEDULES);
    }

    @AfterAll
    static void theFaultsReachedTheControlGroup() {
        TOTAL.counts().forEach((what, count) -> System.out.printf(Locale.ROOT, "%,10d  %s%n", count, what));
        long runs = TOTAL.of("runs finished");
        assertThat(List.of("verdicts", "elections", "changes of voters")).allMatch(what -> TOTAL.of(what) > runs);
    }

    /** Every schedule runs twice, the second time with classes of its own, and must leave the same trace. */
    private static void search(Workload workload, int nodes, int schedules) {
        Subject first = workload.subject();
        Subject second = workload.subject();
        long firstSeed = Integer.toUnsignedLong(workload.toString().hashCode()) * 100_000 + SKIPPED_EACH;
        Campaign campaign = Campaign.run(
                seed -> {
                    Verdict verdict = ClusterSimulation.run(first, nodes, seed);
                    assertThat(ClusterSimulation.run(second, nodes, seed).trace())
                            .as("the replay of seed %d", seed)
                            .isEqualTo(verdict.trace());
                    return verdict;
                },
                firstSeed,
                schedules,
                THREADS);
        campaign.coverage().counts().forEach(TOTAL::add);
        if (!campaign.failures().isEmpty()) {
            fail(campaign.describeFailure(
                    seed -> "./idem simulate " + workload + " --nodes " + nodes + " --seed " + seed));
        }
    }
}
