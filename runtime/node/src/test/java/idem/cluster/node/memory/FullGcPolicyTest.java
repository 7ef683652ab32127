package idem.cluster.node.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FullGcPolicyTest {
    @ParameterizedTest
    @CsvSource({"false, 100, true", "false, 600, false", "true, 600, true"})
    void aNodeThatHasRoomStopsTidyingOnceThatCouldHaveItTakenForLost(boolean crowded, long tookMs, boolean again) {
        var fullGcPolicy = new FullGcPolicy(crowded, 0);
        fullGcPolicy.done(500 << 20, tookMs);
        assertThat(fullGcPolicy.isDue(600 << 20, 600 << 20)).isFalse();
        assertThat(fullGcPolicy.isDue(1200 << 20, 1200 << 20)).isEqualTo(again);
    }

    @Test
    void logsThatGrowAreNotTakenForGarbage() {
        var fullGcPolicy = new FullGcPolicy(false, 0);
        fullGcPolicy.observePassing(500 << 20);
        fullGcPolicy.observePassing(0);
        assertThat(fullGcPolicy.isDue(900 << 20, 900 << 20)).isFalse();
        assertThat(fullGcPolicy.isDue(1100 << 20, 1100 << 20)).isTrue();

        fullGcPolicy.done(600 << 20, 100);
        fullGcPolicy.observePassing(500 << 20);
        assertThat(fullGcPolicy.isDue(1300 << 20, 1300 << 20)).isTrue();
    }
}
