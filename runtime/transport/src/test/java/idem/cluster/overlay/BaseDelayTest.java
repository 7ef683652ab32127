package idem.cluster.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BaseDelayTest {
    private static final long SECOND_NS = 1_000_000_000;

    @Test
    void aFrameIsAsLateAsItIsSlowerThanTheQuickest() {
        int offsetUs = Integer.MAX_VALUE - 2_000;
        var base = new BaseDelay(offsetUs + 5_000, 0);

        assertThat(base.excessUs(offsetUs + 1_000, SECOND_NS)).isZero();
        assertThat(base.excessUs(offsetUs + 41_000, 2 * SECOND_NS)).isEqualTo(40_000);
    }

    @Test
    void clocksThatDriftApartAreNoLastingDelay() {
        var base = new BaseDelay(0, 0);

        for (int second = 0; second < 1_000; second++) {
            assertThat(base.excessUs(50 * second, second * SECOND_NS)).isBetween(0, 1_000);
        }
    }
}
