package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.bugs.OpenBug;
import idem.engine.host.HostSettings;
import idem.engine.shard.Tuning;
import idem.examples.common.Sizes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Stalls of flow control beside a busy object, with waits that are hard to follow to their end. */
class UnfollowedWaitsTest {
    private static final String SAVED = "the loader's result was saved within a minute";
    private static final int TICKS = 300_000;

    /** What the receiver waits for. */
    public enum Wait {
        /** The loader's reply, by way of a few relays. */
        SHORT_CHAIN,
        /** That, by way of thousands. */
        LONG_CHAIN,
        /** The reply of an object that the loader knew to have halted. */
        HALTED,
        /** That of a relay which has the name of the loader's child. */
        NAMESAKE
    }

    @ParameterizedTest
    @EnumSource(names = {"SHORT_CHAIN", "NAMESAKE"})
    void aShortChainIsFollowed(Wait wait) {
        assertSaved(wait, TICKS);
    }

    @ParameterizedTest
    @EnumSource(names = {"LONG_CHAIN", "HALTED"})
    @OpenBug(name = "stall-waits-for-a-quiet-run", symptom = SAVED)
    void soAreOtherWaits(Wait wait) {
        assertSaved(wait, TICKS);
    }

    @ParameterizedTest
    @EnumSource(names = {"LONG_CHAIN", "HALTED", "NAMESAKE"})
    void aQuietRunUndoesThem(Wait wait) {
        assertSaved(wait, 0);
    }

    private static void assertSaved(Wait wait, int ticks) {
        // The clock is slow, so that the ticks take minutes.
        var settings = new HostSettings(1, 1 << 30, new Tuning(10 * MS, 8, 1 << 15, false));
        var script = new Script(
                Workload.sized(Detours.class, "wait=" + wait.ordinal(), "ticks=" + ticks),
                new Conditions(1, 1, settings, 5 * MS, MS, MS, MS, SECOND, 0, 0));

        script.runUntil(() -> !script.state().results().isEmpty() || script.cluster.timeline.nowNs() > 60 * SECOND);

        assertThat(script.state().results()).as(SAVED).hasSize(1);
    }

    public static final class Detours implements Program {
        public interface Loader {
            void load();

            Future<Integer> gate();
        }

        public interface Relay {
            Future<Integer> pass(Future<Integer> gate);
        }

        public interface Sink {
            void await(Future<Integer> gate);

            void put(long[] block);
        }

        public interface Doomed {
            void halt(long[] block);

            Future<Integer> gate();
        }

        public interface Ticker {
            void tick(int left);
        }

        @Override
        public void wire(Wiring wiring) {
            var sizes = new Sizes(wiring.input(), "wait", "ticks");
            Wait wait = Wait.values()[sizes.get("wait", 0, 0)];
            Relay[] relays = new Relay[wait == Wait.LONG_CHAIN ? 2100 : 3];
            for (int i = 0; i < relays.length; i++) {
                String name = (wait == Wait.NAMESAKE ? "loader/" : "relay-") + i;
                relays[i] = wiring.create(name, Relay.class, gate -> Future.of(gate.get()));
            }
            Sink sink = wiring.create("sink", Sink.class, new Gated());
            Doomed doomed = wiring.create("doomed", Doomed.class, new Halting());
            wiring.create("loader", Loader.class, new Eager(wait, relays, doomed, sink, wiring.publisher("loaded")))
                    .load();
            wiring.create("ticker", Ticker.class, left -> {
                        if (left > 0) {
                            Idem.self(Ticker.class).tick(left - 1);
                        }
                    })
                    .tick(sizes.get("ticks", 0, 0));
        }

        private record Eager(Wait awaited, Relay[] relays, Doomed doomed, Sink sink, Publisher results)
                implements Loader {
            @Override
            public void load() {
                sink.await(awaited == Wait.HALTED ? callInVain() : relayOwnReply());
                for (int block = 0; block < 10; block++) {
                    sink.put(new long[500]);
                }
                results.publish("loaded", "");
            }

            @Override
            public Future<Integer> gate() {
                return Future.of(0);
            }

            /** A sender hears of a halt with its credit. */
            private Future<Integer> callInVain() {
                for (int block = 0; block < 10; block++) {
                    doomed.halt(new long[500]);
                }
                return doomed.gate();
            }

            private Future<Integer> relayOwnReply() {
                var _ = Idem.spawn(Relay.class, (Integer _) -> gate -> gate, 0);
                Future<Integer> gate = Idem.self(Loader.class).gate();
                for (Relay relay : relays) {
                    gate = relay.pass(gate);
                }
                return gate;
            }
        }

        private record Gated() implements Sink {
            @Override
            public void await(Future<Integer> gate) {
                var _ = gate.get();
            }

            @Override
            public void put(long[] block) {}
        }

        private record Halting() implements Doomed {
            @Override
            public void halt(long[] block) {
                throw new IllegalStateException("doomed");
            }

            @Override
            public Future<Integer> gate() {
                return Future.of(0);
            }
        }
    }
}
