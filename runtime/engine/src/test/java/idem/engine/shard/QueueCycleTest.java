package idem.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueueCycleTest {
    private static final long MS = 1_000_000;

    private QueueCycle cycle = new QueueCycle(128 << 20);
    private long nowMs;
    private long calledMs;
    private int awaitingObjects;

    @Test
    void queuesThatHaveNeverFallenAreNotWaitedFor() {
        assertThat(waitsAfter(500, 50)).isFalse();
        assertThat(waitsAfter(500, 100)).isFalse();
    }

    @Test
    void unlessAReplayHasFilledThemAndTheyAreMoving() {
        cycle.start(0, true);
        assertThat(waitsAfter(100, 1_000)).isTrue();
        assertThat(waitsAfter(4_000, 300)).isTrue();
        assertThat(waitsAfter(1_100, 300)).isFalse();
    }

    @Test
    void theWaitEndsAtTheBottomOfTheNextFall() {
        riseAndFall(1_000);
        assertThat(waitsAfter(100, 10)).isFalse();
        assertThat(waitsAfter(700, 90)).isTrue();
        assertThat(waitsAfter(100, 40)).isTrue();
        assertThat(waitsAfter(100, 15)).isTrue();
        assertThat(waitsAfter(10, 5)).isTrue();
        assertThat(waitsAfter(10, 6)).isFalse();
    }

    @Test
    void orWhenTheQueuesStandStill() {
        riseAndFall(1_000);
        assertThat(waitsAfter(500, 50)).isTrue();
        assertThat(waitsAfter(600, 50)).isFalse();
    }

    @Test
    void orWhenTheFallIsLate() {
        riseAndFall(1_000);
        assertThat(waitsAfter(1_900, 50)).isTrue();
        assertThat(waitsAfter(200, 51)).isFalse();
    }

    @Test
    void orAfterTenSeconds() {
        riseAndFall(60_000);
        assertThat(waitsAfter(9_900, 50)).isTrue();
        assertThat(waitsAfter(200, 51)).isFalse();
    }

    @Test
    void aRestoredShardWhoseQueuesStayFilledSoonHoldsUpNoCommit() {
        cycle = new QueueCycle(2 << 20);
        cycle.start(0, true);

        assertThat(msWaitedWhileQueuesStayFilled()).isLessThanOrEqualTo(2_000);
        nowMs += 6_000;
        assertThat(msWaitedWhileQueuesStayFilled()).isZero();
    }

    @Test
    void norDoesOneLongWhoseQueuesOnceRanDry() {
        var _ = waitsAfter(20_000, 9);
        var _ = waitsAfter(0, 0);

        assertThat(msWaitedWhileQueuesStayFilled()).isLessThanOrEqualTo(2_000);
    }

    private long msWaitedWhileQueuesStayFilled() {
        calledMs = nowMs + 100;
        for (long mib = 5; waitsAfter(100, mib); ) {
            mib = 14 - mib;
        }
        return nowMs - calledMs;
    }

    private void riseAndFall(long ms) {
        var _ = waitsAfter(ms, 100);
        var _ = waitsAfter(0, 0);
        calledMs = nowMs;
    }

    private boolean waitsAfter(long ms, long queuedMiB) {
        nowMs += ms;
        cycle.observe(queuedMiB << 20, awaitingObjects, nowMs * MS);
        return cycle.isWorthWaiting(calledMs * MS, nowMs * MS);
    }
}
