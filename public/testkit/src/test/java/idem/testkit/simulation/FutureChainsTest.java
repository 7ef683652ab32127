package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.host.HostSettings;
import idem.examples.common.Sizes;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Chains of futures must not cost the square of their length. */
class FutureChainsTest {
    @Test
    void aHistoryOfFuturesIsNotSentWithEachNewOne() {
        assertThat(bytesLogged(400)).as("bytes logged for four times the days").isLessThan(8 * bytesLogged(100));
    }

    /** The walker has read the whole stream by then, and is not its home. */
    @Test
    void theRestOfAStreamIsNotSentWithEachTail() {
        assertThat(bytesSentForTails(1600))
                .as("bytes sent for four times the items")
                .isLessThan(8 * bytesSentForTails(400));
    }

    @Test
    void historiesThatAreCutComeBackUnderAnySchedule() {
        Campaign campaign = Campaign.run(
                Workload.sized(Chronicles.class).subject(),
                Integer.getInteger("idem.skip", 0),
                Integer.getInteger("idem.schedules", 150),
                Math.min(6, Runtime.getRuntime().availableProcessors()));

        assertThat(campaign.failures())
                .withFailMessage(() -> campaign.describeFailure(seed -> "-Didem.schedules=1 -Didem.skip=" + seed))
                .isEmpty();
    }

    @Test
    void streamsThatAreCutComeBackUnderAnySchedule() {
        Campaign campaign = Campaign.run(
                Workload.sized(Tails.class, "items=80", "width=40").subject(),
                Integer.getInteger("idem.skip", 0),
                Integer.getInteger("idem.schedules", 50),
                Math.min(6, Runtime.getRuntime().availableProcessors()));

        assertThat(campaign.failures())
                .withFailMessage(() -> campaign.describeFailure(seed -> "-Didem.schedules=1 -Didem.skip=" + seed))
                .isEmpty();
    }

    @Test
    void soDoHistoriesAndStreamsOfLargeValues() {
        for (Workload workload : List.of(
                Workload.sized(Chronicles.class, "padding=100"),
                Workload.sized(Tails.class, "items=80", "width=200"))) {
            Campaign campaign = Campaign.run(
                    workload.subject(),
                    Integer.getInteger("idem.skip", 0),
                    Integer.getInteger("idem.schedules", 60),
                    Math.min(6, Runtime.getRuntime().availableProcessors()));

            assertThat(campaign.failures())
                    .withFailMessage(() -> campaign.describeFailure(seed -> "-Didem.schedules=1 -Didem.skip=" + seed))
                    .isEmpty();
        }
    }

    /** The values take 32 MiB in all, and the program can reach a fortieth of them. */
    @Test
    void droppedHistoriesOfLargeValuesAreForgotten() {
        assertThat(peakBytesOfShifts(1)).isLessThan(12 << 20);
    }

    @Test
    void soAreThoseThatTwoObjectsWroteInTurns() {
        assertThat(peakBytesOfShifts(2)).as("bytes on the fullest node").isLessThan(12 << 20);
    }

    /** What the simulator's one thread allocates stands for its work. */
    @Test
    void forgettingALongHistoryOfTwoObjectsCostsOnlyAFewTimesWhatWritingItDoes() {
        long dropped = bytesAllocatedByShifts(4000);

        assertThat(dropped).as("bytes allocated").isLessThan(4 * bytesAllocatedByShifts(10_000));
    }

    private static long bytesAllocatedByShifts(int every) {
        var script = new Script(
                Workload.sized(Shifts.class, "clerks=2", "pages=8000", "width=150", "every=" + every),
                new Conditions(1, 3, new HostSettings(1, 1 << 30, Script.TUNING), MS / 10, MS, MS, MS, SECOND, 0, 0));
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        script.runUntilSaved(1);
        return threads.getCurrentThreadAllocatedBytes() - before;
    }

    private static long peakBytesOfShifts(int clerks) {
        var script = new Script(
                Workload.sized(Shifts.class, "clerks=" + clerks),
                new Conditions(1, 3, new HostSettings(1, 4 << 20, Script.TUNING), MS / 10, MS, MS, MS, SECOND, 0, 0));
        long peakBytes = 0;
        while (script.state().results().isEmpty()) {
            long epoch = script.state().committedEpoch();
            script.runUntil(() -> script.state().committedEpoch() > epoch
                    || !script.state().results().isEmpty());
            peakBytes = Math.max(peakBytes, Footprint.bytesOnFullestNode(script.cluster));
        }
        assertThat(script.finish().violations()).isEmpty();
        return peakBytes;
    }

    private static long bytesSentForTails(int items) {
        var script = new Script(Workload.sized(Tails.class, "items=" + items), 3, 3);
        script.runUntil(() -> script.count("shards") == 3);
        assertThat(script.machineOf("walker")).isNotSameAs(script.machineOf("judge"));
        assertThat(script.finish().violations()).isEmpty();
        return script.cluster.nodes.stream()
                .mapToLong(node -> node.bytesFromOthers)
                .sum();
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

    /** Clerks take turns to add a page of 16 KiB to a history, which they drop after every fifty. */
    public static final class Shifts implements Program {
        public record Page(long[] text, Future<Page> previous) {}

        public interface Press {
            Future<Page> print(int number, Future<Page> previous);
        }

        public interface Clerk {
            void carryOn(int number, Future<Page> last);
        }

        @Override
        public void wire(Wiring wiring) {
            var sizes = new Sizes(wiring.input(), "clerks", "pages", "every", "width");
            int pages = sizes.get("pages", 1, 2000);
            int every = sizes.get("every", 1, 50);
            int width = sizes.get("width", 1, 2048);
            Clerk[] clerks = new Clerk[sizes.get("clerks", 1, 1)];
            for (int id = 0; id < clerks.length; id++) {
                clerks[id] = wiring.declare("clerk-" + id, Clerk.class);
            }
            for (int id = 0; id < clerks.length; id++) {
                Press press = wiring.create(
                        "press-" + id, Press.class, (_, previous) -> Future.of(new Page(new long[width], previous)));
                Clerk next = clerks[(id + 1) % clerks.length];
                Publisher results = wiring.publisher("length-" + id);
                String name = "length-" + id;
                wiring.define(clerks[id], (number, last) -> {
                    Future<Page> page = press.print(number, number % every == 0 ? null : last);
                    int length = page.get().text().length;
                    if (number < pages) {
                        next.carryOn(number + 1, page);
                    } else {
                        results.publish(name, Integer.toString(length));
                    }
                });
            }
            clerks[0].carryOn(0, null);
        }
    }

    /** A walker reads a stream to its end, and then passes each of its tails to a judge. */
    public static final class Tails implements Program {
        public record Item(long[] head, Future<Item> tail) {}

        public interface Spring {
            Future<Item> from(int left);
        }

        public interface Judge {
            Future<Long> weigh(Future<Item> stream);
        }

        public interface Walker {
            void walk(int items);
        }

        @Override
        public void wire(Wiring wiring) {
            var sizes = new Sizes(wiring.input(), "items", "width");
            int width = sizes.get("width", 1, 1);
            Publisher results = wiring.publisher("sum");
            Spring spring = wiring.create("spring", Spring.class, left -> {
                long[] head = new long[width];
                head[0] = left;
                return Future.of(new Item(
                        head, left == 0 ? null : Idem.self(Spring.class).from(left - 1)));
            });
            Judge judge = wiring.create(
                    "judge", Judge.class, stream -> Future.of(stream.get().head()[0]));
            wiring.create("walker", Walker.class, items -> {
                        Future<Item> stream = spring.from(items);
                        long sum = 0;
                        for (var rest = stream; rest != null; rest = rest.get().tail()) {
                            sum++;
                        }
                        for (var rest = stream; rest != null; rest = rest.get().tail()) {
                            sum = 31 * sum + judge.weigh(rest).get();
                        }
                        results.publish("sum", Long.toString(sum));
                    })
                    .walk(sizes.get("items", 1, 1));
        }
    }
}
