package idem.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TransfersTest {
    @Test
    void keepsTheOrder() throws IOException {
        assertThat(Transfers.map(IntStream.range(0, 100).boxed(), item -> item))
                .isEqualTo(IntStream.range(0, 100).boxed().toList());
    }

    @Test
    void anInterruptEndsTheStepsThatWaitAndBeginsNoMore() {
        Thread caller = Thread.currentThread();
        var underWay = new AtomicInteger();

        assertThatThrownBy(() -> Transfers.map(IntStream.range(0, 100).boxed(), item -> {
                    underWay.incrementAndGet();
                    caller.interrupt();
                    try {
                        Thread.sleep(Duration.ofHours(1));
                    } catch (InterruptedException _) {
                        underWay.decrementAndGet();
                    }
                    return item;
                }))
                .isInstanceOf(InterruptedIOException.class);

        assertThat(Thread.interrupted()).isTrue();
        assertThat(underWay).hasValue(0);
    }
}
