package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.shard.Tuning;
import idem.engine.snapshot.Paging;
import idem.examples.turnover.Turnover;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random schedules of faults, in which small states count as large, so that checkpoints hold their changes. It takes the
 * properties of {@link SchedulesTest}.
 */
class LargeStateTest {
    private static final int SCHEDULES_EACH = Integer.getInteger("idem.schedules", 6);
    private static final int SKIPPED_EACH = Integer.getInteger("idem.skip", 0);
    private static final int THREADS = Math.min(6, Runtime.getRuntime().availableProcessors());
    private static final int MOST_SMALL_REFERENCES = 40;

    static Stream<Workload> workloads() {
        return Stream.concat(
                IntStream.range(0, 5)
                        .mapToObj(layout -> Workload.sized(
                                Turnover.class, "shops=3", "sales=3000", "customers=600", "layout=" + layout)),
                SchedulesTest.workloads());
    }

    @ParameterizedTest
    @MethodSource("workloads")
    void everyScheduleKeepsEveryPromise(Workload workload) {
        Subject subject = workload.subject();
        long firstSeed = Integer.toUnsignedLong(workload.toString().hashCode()) * 100_000 + SKIPPED_EACH;

        Campaign campaign = Campaign.run(seed -> run(subject, seed), firstSeed, SCHEDULES_EACH, THREADS);

        assertThat(campaign.failures())
                .withFailMessage(
                        () -> campaign.describeFailure(seed -> "-Didem.schedules=1 -Didem.skip=" + seed % 100_000))
                .isEmpty();
    }

    /** That checkpoint begins to write the state whole, gives up, and so meets some of the futures twice. */
    @Test
    void tasksComeBackOnceFromTheCheckpointInWhichTheirFuturesBecameMany() {
        Tuning tuning = Script.TUNING.with(new Paging(MOST_SMALL_REFERENCES, 1));
        var script = new Script(Workload.sized(Stockpile.class), Conditions.calm(4, 2, tuning));
        script.runUntil(() -> script.state().committedEpoch() > 0);
        script.cluster.crash(script.machineOf("keeper"));

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.count("shards_restored")).isPositive();
    }

    private static Verdict run(Subject subject, long seed) {
        Conditions drawn = Conditions.draw(new Dice(seed));
        int smallReferences = Math.floorMod(seed, MOST_SMALL_REFERENCES);
        return Simulation.run(
                subject, drawn.with(drawn.settings().tuning().with(new Paging(smallReferences, 1))), seed);
    }
}
