package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.host.HostSettings;
import idem.engine.shard.Tuning;
import idem.examples.common.Sizes;
import org.junit.jupiter.api.Test;

/** One pair of objects needs a deeper queue than its credit allows. An unrelated object may be busy meanwhile. */
class StallBesideWorkTest {
    private static final String SAVED = "the pair's result was saved within a minute";

    @Test
    void aStallIsUndoneInARunThatIsOtherwiseQuiet() {
        assertSavedBeside(0);
    }

    @Test
    void soIsOneBesideAnObjectThatKeepsWorking() {
        assertSavedBeside(1_000_000);
    }

    private static void assertSavedBeside(int ticks) {
        // The clock is slow, so that the ticks take minutes.
        var settings = new HostSettings(1, 1 << 30, new Tuning(10 * MS, 8, 1 << 20, false));
        var script = new Script(
                Workload.sized(Neighbours.class, "ticks=" + ticks),
                new Conditions(3, 3, settings, 5 * MS, MS, MS, MS, SECOND, 0, 0));

        script.runUntil(() -> !script.state().results().isEmpty() || script.cluster.timeline.nowNs() > 60 * SECOND);

        assertThat(script.state().results()).as(SAVED).hasSize(1);
    }

    public static final class Neighbours implements Program {
        private static final int REQUESTS = 200;
        private static final int BLOCK_WORDS = 500;

        public interface Loader {
            void load();

            Future<Integer> gate();
        }

        public interface Sink {
            void await(Future<Integer> gate);

            void put(int number, long[] block);
        }

        public interface Ticker {
            void tick(int left);
        }

        @Override
        public void wire(Wiring wiring) {
            Sink sink = wiring.create("sink", Sink.class, new Gated(wiring.publisher("last")));
            Loader loader = wiring.declare("loader", Loader.class);
            wiring.define(loader, new Eager(loader, sink));
            Ticker ticker = wiring.declare("ticker", Ticker.class);
            wiring.define(ticker, new Countdown(ticker));
            loader.load();
            ticker.tick(new Sizes(wiring.input(), "ticks").get("ticks", 0, 0));
        }

        private record Eager(Loader self, Sink sink) implements Loader {
            @Override
            public void load() {
                sink.await(self.gate());
                for (int number = 1; number <= REQUESTS; number++) {
                    sink.put(number, new long[BLOCK_WORDS]);
                }
            }

            @Override
            public Future<Integer> gate() {
                return Future.of(0);
            }
        }

        private record Gated(Publisher results) implements Sink {
            @Override
            public void await(Future<Integer> gate) {
                var _ = gate.get();
            }

            @Override
            public void put(int number, long[] block) {
                if (number == REQUESTS) {
                    results.publish("last", Integer.toString(number));
                }
            }
        }

        private record Countdown(Ticker self) implements Ticker {
            @Override
            public void tick(int left) {
                if (left > 0) {
                    self.tick(left - 1);
                }
            }
        }
    }
}
