package idem.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class WaitsTest {
    @Test
    void aWaitCountsFromTheResultBeforeTheFault() {
        assertThat(savedAt(1, 2, 6, 7, 8).longestAfter(3)).isEqualTo(4);
    }

    @Test
    void withNoResultInTenSecondsItCountsToTheNext() {
        assertThat(savedAt(1, 2, 30).longestAfter(3)).isEqualTo(28);
    }

    @Test
    void aResultJustAfterTheFaultHidesNothing() {
        assertThat(savedAt(1, 2, 4, 30).longestAfter(3)).isEqualTo(9);
    }

    @Test
    void theUsualWaitIsTheMedianOfEachTenSecondsLongest() {
        assertThat(savedAt(0, 3, 6, 9, 10, 19, 20, 21, 25).median()).isEqualTo(4);
    }

    private static Waits savedAt(long... seconds) {
        AtomicLong clock = new AtomicLong();
        History history = new History(clock::get);
        for (long second : seconds) {
            clock.set(TimeUnit.SECONDS.toNanos(second));
            history.add(new Event.Saved(new Event.Named("at-" + second, "")));
        }
        return new Waits(history);
    }
}
