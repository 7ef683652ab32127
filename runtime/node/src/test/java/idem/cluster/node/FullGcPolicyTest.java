package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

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
}
