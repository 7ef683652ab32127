package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.bugs.OpenBug;
import idem.examples.common.Sizes;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

/** Chains of futures must not cost the square of their length. */
class OpenFutureBugsTest {
    @Test
    @OpenBug(name = "nested-futures-resend-history", symptom = "bytes logged for four times the days")
    void aHistoryOfFuturesIsNotSentWithEachNewOne() {
        assertThat(bytesLogged(400)).as("bytes logged for four times the days").isLessThan(8 * bytesLogged(100));
    }

    /** The work of walking a chain shows only in the thread's time. */
    @Test
    void aChainOfForwardedFuturesIsWalkedOnce() {
        long unchainedNs = cpuNsOfCountdown(0);

        assertThat(cpuNsOfCountdown(1)).as("time of the forwarded loop").isLessThan(4 * unchainedNs);
    }

    private static long bytesLogged(int days) {
        var script = new Script(Workload.sized(Daybook.class, "days=" + days), 1, 2);
        assertThat(script.finish().violations()).isEmpty();
        return script.count("peak_backlog_bytes");
    }

    private static long cpuNsOfCountdown(int forwarded) {
        var script = new Script(Workload.sized(Countdown.class, "forwarded=" + forwarded), 1, 1);
        long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        assertThat(script.finish().violations()).isEmpty();
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
    }

    /** Each day's entry names the one before by its future, and nobody reads an old one. */
    public static final class Daybook implements Program {
        public record Entry(long balance, Future<Entry> previous) {}

        public interface Book {
            Future<Entry> post(int day, Future<Entry> previous);
        }

        public interface Clock {
            void run(int days);
        }

        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("sum");
            Book book = wiring.create("book", Book.class, (day, previous) -> Future.of(new Entry(31L * day, previous)));
            wiring.create("clock", Clock.class, days -> {
                        Future<Entry> last = null;
                        long sum = 0;
                        for (int day = 0; day < days; day++) {
                            last = book.post(day, last);
                            sum += last.get().balance();
                        }
                        results.publish("sum", Long.toString(sum));
                    })
                    .run(new Sizes(wiring.input(), "days").get("days", 1, 1));
        }
    }

    /** A loop in which each step asks for the next, and with {@code forwarded=1} returns its future. */
    public static final class Countdown implements Program {
        private static final int STEPS = 15_000;

        public interface Loop {
            Future<Integer> step(int left);
        }

        public interface Client {
            void ask();
        }

        @Override
        public void wire(Wiring wiring) {
            boolean forwarded = new Sizes(wiring.input(), "forwarded").get("forwarded", 0, 1) == 1;
            Publisher results = wiring.publisher("left");
            Loop loop = wiring.create("loop", Loop.class, new Steps(forwarded));
            wiring.create(
                            "client",
                            Client.class,
                            () -> results.publish("left", loop.step(STEPS).get() + "\n"))
                    .ask();
        }

        private record Steps(boolean forwarded) implements Loop {
            @Override
            public Future<Integer> step(int left) {
                if (left == 0) {
                    return Future.of(0);
                }
                Future<Integer> next = Idem.self(Loop.class).step(left - 1);
                return forwarded ? next : Future.of(left);
            }
        }
    }
}
