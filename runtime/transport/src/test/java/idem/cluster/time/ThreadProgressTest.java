package idem.cluster.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The test says how much time has passed between two looks. */
class ThreadProgressTest {
    private static final Duration MINUTE = Duration.ofMinutes(1);

    private final ThreadProgress progress = new ThreadProgress();

    @Test
    void aThreadThatHasLittleOfACoreIsChargedOnlyWhatItHad() {
        progress.step();
        assertThat(progress.stall(MINUTE)).isZero();

        long beginNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        while (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - beginNs < 50_000_000) {
            Thread.onSpinWait();
        }

        assertThat(progress.stall(MINUTE)).isBetween(Duration.ofMillis(50), Duration.ofSeconds(10));
        progress.step();
        assertThat(progress.stall(MINUTE)).isZero();
    }

    @Test
    void oneThatWaitsIsChargedAllTheTime() {
        var released = new CompletableFuture<Void>();
        Thread waiter = Thread.ofPlatform().start(() -> {
            progress.step();
            released.join();
        });
        while (waiter.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
        }

        assertThat(progress.stall(MINUTE)).isZero();
        assertThat(progress.stall(MINUTE)).isEqualTo(MINUTE);
        assertThat(progress.stall(MINUTE)).isEqualTo(MINUTE.multipliedBy(2));
        released.complete(null);
    }
}
