package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.examples.common.Sizes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HaltedReceiverTest {
    private static final int CALLS = 200_000;
    private static final int SERVED = 5_000;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void theFuturesOfCallsToItAreNotKept(int shards) {
        var script = new Script(Workload.sized(Diarist.class), 3, shards);
        script.runUntilSaved(1);

        assertThat(Footprint.bytesOnFullestNode(script.cluster)).isLessThan(60L * CALLS);
        assertThat(script.finish().violations()).isEmpty();
    }

    @Test
    void norAreThoseThatAFrontHandsBack() {
        var script = new Script(Workload.sized(Diarist.class, "front=1"), 3, 3);
        script.runUntilSaved(1);

        assertThat(Footprint.bytesOnFullestNode(script.cluster))
                .as("bytes on the fullest node")
                .isLessThan(60L * CALLS);
    }

    @Test
    void whatAFrontHandsBackIsRightUnderAnySchedule() {
        Campaign campaign = Campaign.run(
                Workload.sized(Relayed.class).subject(),
                Integer.getInteger("idem.skip", 0),
                Integer.getInteger("idem.schedules", 20),
                Math.min(6, Runtime.getRuntime().availableProcessors()));

        assertThat(campaign.failures())
                .withFailMessage(() -> campaign.describeFailure(seed -> "-Didem.schedules=1 -Didem.skip=" + seed))
                .isEmpty();
    }

    @Test
    void aReplayStillGetsTheRepliesFromBeforeTheHalt() {
        var script = new Script(Workload.sized(Diarist.class), 5, 3).withoutCheckpoints();
        script.runUntilSaved(1);
        assertThat(script.machineOf("diarist")).isNotSameAs(script.machineOf("log"));

        script.restart(script.machineOf("diarist"));
        script.cluster.lost = _ -> false;

        assertThat(script.finish().violations()).isEmpty();
    }

    /** Calls a log through two fronts, and passes every future to a reader, who keeps them and reads those that can be filled. */
    public static final class Relayed implements Program {
        private static final int ROUNDS = 30;
        private static final int GOOD_ROUNDS = 5;

        public interface Log {
            Future<Long> note(long number, long[] padding);

            void jam();
        }

        public interface Reader {
            Future<Long> read(Future<Long> note, boolean good);

            void awaitLast();
        }

        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("sum");
            Log back = wiring.create("log", Log.class, new Jamming());
            Log inner = wiring.create("inner", Log.class, new Front(back));
            Log outer = wiring.create("outer", Log.class, new Front(inner));
            Reader reader = wiring.create("reader", Reader.class, new Keeping());
            wiring.create("diarist", Floods.Source.class, () -> {
                        long sum = 0;
                        for (int round = 0; round < ROUNDS; round++) {
                            if (round == GOOD_ROUNDS) {
                                outer.jam();
                            }
                            sum += reader.read(outer.note(round, new long[1024]), round < GOOD_ROUNDS)
                                    .get();
                        }
                        results.publish("sum", Long.toString(sum));
                        reader.awaitLast();
                    })
                    .start();
        }

        private static final class Keeping implements Reader {
            private final List<Future<Long>> notes = new ArrayList<>();

            @Override
            public Future<Long> read(Future<Long> note, boolean good) {
                notes.add(note);
                return Future.of(
                        good
                                ? note.get()
                                : notes.get(notes.size() % GOOD_ROUNDS).get());
            }

            @Override
            public void awaitLast() {
                var _ = notes.getLast().get();
            }
        }

        private record Front(Log back) implements Log {
            @Override
            public Future<Long> note(long number, long[] padding) {
                return back.note(number, padding);
            }

            @Override
            public void jam() {
                back.jam();
            }
        }

        private record Jamming() implements Log {
            @Override
            public Future<Long> note(long number, long[] padding) {
                return Future.of(number * number);
            }

            @Override
            public void jam() {
                throw new IllegalStateException("jammed");
            }
        }
    }

    /** Calls a log that soon halts, reads the last reply that it gave, and in the end waits for one that it never gives. */
    public static final class Diarist implements Program {
        public interface Log {
            Future<Long> note(long number);

            void jam();
        }

        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("last");
            Log back = wiring.create("log", Log.class, new Jamming());
            Log log = new Sizes(wiring.input(), "front").get("front", 0, 0) == 0
                    ? back
                    : wiring.create("front", Log.class, new Front(back));
            wiring.create("diarist", Floods.Source.class, () -> {
                        Future<Long> last = Future.of(0L);
                        for (int i = 0; i < SERVED; i++) {
                            last = log.note(i);
                        }
                        log.jam();
                        for (int i = 0; i < CALLS; i++) {
                            var _ = log.note(i);
                        }
                        results.publish("last", "" + last.get());
                        var _ = log.note(0).get();
                    })
                    .start();
        }

        private record Front(Log back) implements Log {
            @Override
            public Future<Long> note(long number) {
                return back.note(number);
            }

            @Override
            public void jam() {
                back.jam();
            }
        }

        private record Jamming() implements Log {
            @Override
            public Future<Long> note(long number) {
                return Future.of(number);
            }

            @Override
            public void jam() {
                throw new IllegalStateException("jammed");
            }
        }
    }
}
