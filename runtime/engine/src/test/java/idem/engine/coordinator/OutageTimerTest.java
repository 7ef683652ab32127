package idem.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.run.BlockedReason;
import idem.engine.run.ExecutionState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutageTimerTest {
    private static final long SECOND = 1_000_000_000;
    private static final int HOST_WAITED_S = 15;

    private final OutageTimer outage = new OutageTimer();
    private long nowNs;

    @Test
    void aRunInItsFifthHourWaitsForHalfAnHour() {
        ExecutionState execution = after(5 * 3600);
        hearFor(1800 - 10);
        assertThat(outage.favoursStartingAfresh(execution)).isFalse();
        hearFor(20);
        assertThat(outage.favoursStartingAfresh(execution)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"40, 40", "600, 90"})
    void aYoungerOneWaitsNoLongerThanItHasRun(int ranS, int waitS) {
        hearFor(waitS - HOST_WAITED_S);
        assertThat(outage.favoursStartingAfresh(after(ranS))).isFalse();
        hearFor(1);
        assertThat(outage.favoursStartingAfresh(after(ranS))).isTrue();
    }

    @Test
    void aPauseOfTheLeaderDoesNotCountAsWaiting() {
        hearFor(10);
        nowNs += 3600 * SECOND;
        hearFor(10);
        assertThat(outage.favoursStartingAfresh(after(60))).isFalse();
    }

    private void hearFor(int seconds) {
        for (int second = 0; second < seconds; second++) {
            nowNs += SECOND;
            outage.hear(BlockedReason.Lack.CHECKPOINT, List.of(1), nowNs);
        }
    }

    private static ExecutionState after(long seconds) {
        return new ExecutionState(9, 8, 0, false, 0, 0, 1000 * seconds, List.of(), List.of(), 0, 0);
    }
}
