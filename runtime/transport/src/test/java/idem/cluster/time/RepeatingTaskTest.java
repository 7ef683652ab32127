package idem.cluster.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RepeatingTaskTest {
    @Test
    void itGoesOnThoughItsGapThrows() throws InterruptedException {
        var turns = new CountDownLatch(3);
        try (var loop = ThreadLoop.named("test")) {
            loop.every(
                    () -> {
                        if (turns.getCount() < 3) {
                            throw new IllegalStateException("planted");
                        }
                        return Duration.ZERO;
                    },
                    turns::countDown);

            assertThat(turns.await(1, TimeUnit.MINUTES)).isTrue();
        }
    }

    @Test
    void offloadedWorkFailsItsFutureWithAnErrorToo() {
        try (var loop = ThreadLoop.named("test")) {
            assertThat(loop.offload(() -> {
                        throw new InternalError("planted");
                    }))
                    .failsWithin(Duration.ofMinutes(1))
                    .withThrowableThat()
                    .withRootCauseInstanceOf(InternalError.class);
        }
    }
}
