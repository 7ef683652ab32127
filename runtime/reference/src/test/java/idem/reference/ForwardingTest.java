package idem.reference;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ForwardingTest {
    private static final int LINKS = 100_000;

    public interface Loop {
        Future<Integer> turn(int left);
    }

    public static final class TailCalls implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("sum");
            Loop loop = wiring.create(
                    "loop",
                    Loop.class,
                    left -> left == 0 ? Future.of(1) : Idem.self(Loop.class).turn(left - 1));
            wiring.create("reader", Runnable.class, () -> {
                        Future<Integer> first = loop.turn(LINKS);
                        int sum = 0;
                        for (int i = 0; i < LINKS; i++) {
                            sum += first.get();
                        }
                        results.publish("sum", Integer.toString(sum));
                    })
                    .run();
        }
    }

    /** It takes about a second. Ten billion steps, if each reading walked the chain, would take most of an hour. */
    @Test
    @Timeout(value = 3, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aChainOfForwardedFuturesIsWalkedOnce() {
        assertThat(Ran.of(TailCalls.class).results()).containsEntry("sum", Integer.toString(LINKS));
    }
}
