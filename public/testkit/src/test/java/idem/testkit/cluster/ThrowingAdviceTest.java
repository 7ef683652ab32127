package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.testkit.simulation.Plants;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Advice that throws is done without. */
@Execution(ExecutionMode.CONCURRENT)
class ThrowingAdviceTest {
    private static final List<String> ADVISERS = List.of(
            "engine/placement/Placer.deal",
            "engine/placement/Rebalancer.choose",
            "engine/placement/Rebalancer.improve",
            "engine/placement/Rebalancer.hearLive",
            "engine/placement/Rebalancer.hearSizes",
            "engine/coordinator/TraceKeeper.hear",
            "engine/coordinator/TraceKeeper.review",
            "engine/coordinator/TraceKeeper.lossesBehind",
            "engine/coordinator/Borrowing.review",
            "engine/coordinator/UsageMeter.sample",
            "engine/trace/TimeSheet.look",
            "engine/trace/Tracer.setCause",
            "engine/trace/Tracer.untilNow",
            "engine/trace/RunTrace.with",
            "engine/trace/RunTrace.withLosses",
            "engine/host/Lender.tick",
            "engine/host/Contention.sample",
            "cluster/leader/queue/NeedHistory.forecast",
            "cluster/leader/queue/NeedHistory.inherit");

    @ParameterizedTest
    @ValueSource(ints = {1, Plants.FOR_EVER})
    void theRunGivesTheSameBytesThroughALossAndADrain(int times) throws Exception {
        assertThat(Plants.tryEach(ErrorTrials.class, "withFaults", times, ADVISERS))
                .allSatisfy((_, outcome) -> assertThat(outcome).isEqualTo(ErrorTrials.SAME_BYTES));
    }
}
