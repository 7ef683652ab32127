package idem.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class StarvationDetectorTest {
    private final StarvationDetector stalls = new StarvationDetector();

    @Test
    void onlyAThirdStallTellsOfStarvationAndOnlyForAMinute() {
        observe(3, 10);
        observe(3, 10);
        observe(2, 20);
        observe(9, 30);
        assertThat(stalls.usualNs()).isZero();

        observe(1, 40);
        assertThat(Duration.ofNanos(stalls.usualNs())).hasSeconds(2);

        observe(0, 71);
        assertThat(stalls.usualNs()).isZero();
    }

    @Test
    void lastingTimeoutsProvideForTheLongestStallUnlessThatStandsAlone() {
        observe(1, 10);
        observe(5, 20);
        assertThat(stalls.expectedNs()).isZero();
        observe(1, 30);
        assertThat(Duration.ofNanos(stalls.expectedNs())).hasSeconds(2);
        observe(3, 40);
        assertThat(Duration.ofNanos(stalls.expectedNs())).hasSeconds(5);
    }

    private void observe(int lateSeconds, int second) {
        stalls.observe(
                Duration.ofSeconds(lateSeconds).toNanos(),
                Duration.ofSeconds(second).toNanos());
    }
}
