package idem.cluster.node.threads;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class WakeUpTimerTest {
    @Test
    @Timeout(60)
    @EnabledOnOs(OS.LINUX)
    void itCountsTheWakingAndNotTheSleep() throws InterruptedException {
        try (var timer = new WakeUpTimer()) {
            while (timer.meanNs() == 0) {
                Thread.sleep(50);
            }
            assertThat(timer.meanNs()).isBetween(1_000L, 20_000_000L);
        }
    }
}
