package idem.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueueCycleTest {
    private static final long MS = 1_000_000;

    private final QueueCycle cycle = new QueueCycle();
    private long nowMs;
    private long calledMs;

    @Test
    void queuesThatHaveNeverFallenAreNotWaitedFor() {
        assertThat(waitsAfter(500, 50, false)).isFalse();
        assertThat(waitsAfter(500, 100, false)).isFalse();
    }

    @Test
    void theWaitEndsAtTheBottomOfTheNextFall() {
        riseAndFall(1_000);
        assertThat(waitsAfter(100, 10, false)).isFalse();
        assertThat(waitsAfter(700, 90, false)).isTrue();
        assertThat(waitsAfter(100, 40, true)).isTrue();
        assertThat(waitsAfter(100, 30, false)).isFalse();
    }

    @Test
    void orWhenTheQueuesStandStill() {
        riseAndFall(1_000);
        assertThat(waitsAfter(500, 50, false)).isTrue();
        assertThat(waitsAfter(400, 50, false)).isFalse();
    }

    @Test
    void orWhenTheFallIsLate() {
        riseAndFall(1_000);
        assertThat(waitsAfter(1_900, 50, false)).isTrue();
        assertThat(waitsAfter(200, 51, false)).isFalse();
    }

    @Test
    void orAfterFiveSeconds() {
        riseAndFall(60_000);
        assertThat(waitsAfter(4_900, 50, false)).isTrue();
        assertThat(waitsAfter(200, 51, false)).isFalse();
    }

    private void riseAndFall(long ms) {
        var _ = waitsAfter(ms, 100, false);
        var _ = waitsAfter(0, 0, false);
        calledMs = nowMs;
    }

    private boolean waitsAfter(long ms, long queuedMiB, boolean serving) {
        nowMs += ms;
        cycle.observe(queuedMiB << 20, serving, nowMs * MS);
        return cycle.isWorthWaiting(calledMs * MS, nowMs * MS);
    }
}
