package idem.engine.channels;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueueDelayTest {
    private static final long MS = 1_000_000;

    private final QueueDelay delay = new QueueDelay(0, 0);

    /** A word is served in each millisecond, and bursts of 2,000 come in two parts, when 1,000 are left. */
    @Test
    void burstsBehindAShorterQueueAreSeenToWait() {
        for (long served = 2_000; served < 20_000; served += 2_000) {
            assertThat(delay.onArrival(served, served + 1_000, served * MS)).isBetween(900 * MS, 1_100 * MS);
            assertThat(delay.onArrival(served + 5, served + 2_000, (served + 5) * MS))
                    .isBetween(1_800 * MS, 2_200 * MS);
        }
    }

    @Test
    void aQueueThatHasJustFormedPromisesLittle() {
        assertThat(delay.onArrival(0, 1_000_000, MS)).isLessThanOrEqualTo(2 * MS);
        assertThat(delay.onArrival(1, 1_000_000, 2 * MS)).isLessThanOrEqualTo(4 * MS);
    }
}
