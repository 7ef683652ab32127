package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.bugs.OpenBug;
import idem.examples.common.Sizes;
import org.junit.jupiter.api.Test;

/** Chains of futures must not cost the square of their length. */
class FutureChainsTest {
    @Test
    @OpenBug(name = "nested-futures-resend-history", symptom = "bytes logged for four times the days")
    void aHistoryOfFuturesIsNotSentWithEachNewOne() {
        assertThat(bytesLogged(400)).as("bytes logged for four times the days").isLessThan(8 * bytesLogged(100));
    }

    private static long bytesLogged(int days) {
        var script = new Script(Workload.sized(Daybook.class, "days=" + days), 1, 2);
        assertThat(script.finish().violations()).isEmpty();
        return script.count("peak_backlog_bytes");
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
}
