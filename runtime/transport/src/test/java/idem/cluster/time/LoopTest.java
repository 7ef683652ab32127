package idem.cluster.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LoopTest {
    @Test
    void aRepeatedTaskOutlastsALackOfMemoryForItsTimer() throws InterruptedException {
        var runs = new CountDownLatch(3);
        var timers = new AtomicInteger();
        try (ThreadLoop loop = ThreadLoop.named("test")) {
            loop.every(
                    () -> {
                        if (timers.incrementAndGet() == 2) {
                            throw new OutOfMemoryError();
                        }
                        return Duration.ofMillis(1);
                    },
                    runs::countDown);

            assertThat(runs.await(60, TimeUnit.SECONDS)).isTrue();
        }
    }
}
