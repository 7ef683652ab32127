package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TidyingTest {
    @ParameterizedTest
    @CsvSource({"false, 100, true", "false, 600, false", "true, 600, true"})
    void aNodeThatHasRoomStopsTidyingOnceThatCouldHaveItTakenForLost(boolean crowded, long tookMs, boolean again) {
        var tidying = new Tidying(crowded, 0);
        tidying.done(500 << 20, tookMs);
        assertThat(tidying.isDue(600 << 20, 600 << 20)).isFalse();
        assertThat(tidying.isDue(1200 << 20, 1200 << 20)).isEqualTo(again);
    }
}
