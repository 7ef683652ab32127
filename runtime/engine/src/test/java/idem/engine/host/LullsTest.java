package idem.engine.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LullsTest {
    private static final long MS = 1_000_000;

    @ParameterizedTest
    @CsvSource({"20, 20, 40", "20, 200, 40", "600, 20, 150", "600, 200, 300", "1000, 2000, 500"})
    void aHostWaitsForLongerThanItsRoundsTakeButNeverLong(long gapMs, long roundMs, long quietMs) {
        var lulls = new Lulls(0);
        long nowMs = 0;
        for (int round = 0; round < 100; round++) {
            nowMs += roundMs;
            lulls.active(nowMs * MS);
        }

        assertThat(lulls.isIdle((nowMs + quietMs - 1) * MS, gapMs * MS)).isFalse();
        assertThat(lulls.isIdle((nowMs + quietMs) * MS, gapMs * MS)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"2000, false", "8000, true"})
    void aStallIsForgottenAfterSomeSeconds(long busyMs, boolean forgotten) {
        var lulls = new Lulls(0);
        for (long nowMs = 2_000; nowMs <= 2_000 + busyMs; nowMs += 20) {
            lulls.active(nowMs * MS);
        }

        assertThat(lulls.isIdle((2_000 + busyMs + 150) * MS, 600 * MS)).isEqualTo(forgotten);
    }
}
