package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Merged;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.util.AbstractList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A stub writes runs by itself. Whatever ends one, and wherever in a block that falls, the receiver gets what the reference's does. */
class CursorsTest {
    private final Subject subject = Workload.sized(Medley.class).subject();

    @Test
    void everySendThatBreaksARuleIsRefused() {
        assertThat(subject.results().get("refused")).asString().isEqualTo(Integer.toString(3 * Medley.ROUNDS + 2));
        assertThat(Simulation.runWithRoundTrips(subject).violations()).isEmpty();
    }

    @Test
    void runsAndEntriesMayEndAnywhereInABlock() {
        assertThat(Campaign.run(subject, 1, 30, 2).failures()).isEmpty();
    }

    /** Sends two receivers runs and entries of many lengths, from none to several blocks, and breaks a rule after each. */
    public static final class Medley implements Program {
        static final int ROUNDS = 28;

        public interface Oracle {
            Future<Long> ask(long question);
        }

        public interface Sink extends Merged {
            void plain(int key, long value);

            void dated(int key, Future<Long> date);

            void parcel(int key, Future<Long> date, List<long[]> contents);

            void finish(int key);
        }

        @Override
        public void wire(Wiring wiring) {
            Oracle oracle = wiring.create("oracle", Oracle.class, question -> Future.of(question * question));
            Sink[] sinks = {
                wiring.create("left", Sink.class, new Summing(wiring.publisher("left"), "left")),
                wiring.create("right", Sink.class, new Summing(wiring.publisher("right"), "right"))
            };
            wiring.create("source", Floods.Source.class, new Sending(oracle, sinks, wiring.publisher("refused")))
                    .start();
        }

        private static final class Sending implements Floods.Source {
            private final Oracle oracle;
            private final Sink[] sinks;
            private final Publisher results;
            private int key;
            private int refused;

            Sending(Oracle oracle, Sink[] sinks, Publisher results) {
                this.oracle = oracle;
                this.sinks = sinks;
                this.results = results;
            }

            @Override
            public void start() {
                for (int round = 0, length = 0; round < ROUNDS; round++, length += 1 + length / 3) {
                    sendRound(sinks[round % 2], sinks[1 - round % 2], length);
                }
                for (Sink sink : sinks) {
                    sink.finish(++key);
                    sink.close();
                    attempt(() -> sink.finish(++key));
                }
                results.publish("refused", Integer.toString(refused));
            }

            private void sendRound(Sink sink, Sink other, int length) {
                Future<Long> early = oracle.ask(length);
                Future<Long> late = oracle.ask(length + 1);
                for (int i = 0; i < length + 2; i++) {
                    sink.plain(++key, i);
                }
                attempt(() -> sink.plain(key - 1, 0));
                sink.plain(++key, 1);
                sink.plain(++key, 2);
                attempt(() -> sink.parcel(key - 1, late, List.of(new long[length])));
                for (int i = 0; i < length; i++) {
                    sink.dated(key, i < length / 2 ? early : late);
                }
                sink.dated(key, Future.of(7L));
                sink.dated(key, late);
                attempt(() -> sink.parcel(key, early, Collections.unmodifiableList(new Meddling(sink, key, length))));
                sink.dated(key, late);
                sink.parcel(key, early, Collections.unmodifiableList(new Meddling(other, key, length)));
                sink.mark(++key);
            }

            private void attempt(Runnable send) {
                try {
                    send.run();
                } catch (RuntimeException e) {
                    refused++;
                }
            }
        }

        /** Sends a request of its own when half of it has been encoded. */
        private static final class Meddling extends AbstractList<long[]> {
            private final Sink sink;
            private final int key;
            private final int length;

            Meddling(Sink sink, int key, int length) {
                this.sink = sink;
                this.key = key;
                this.length = length;
            }

            @Override
            public long[] get(int index) {
                if (index == 1) {
                    sink.parcel(key, Future.of(3L), List.of(new long[0], new long[length]));
                }
                return new long[length];
            }

            @Override
            public int size() {
                return 2;
            }
        }

        private static final class Summing implements Sink {
            private final Publisher results;
            private final String name;
            private long sum;

            Summing(Publisher results, String name) {
                this.results = results;
                this.name = name;
            }

            @Override
            public void plain(int key, long value) {
                sum = 31 * sum + key + value;
            }

            @Override
            public void dated(int key, Future<Long> date) {
                plain(key, date.get());
            }

            @Override
            public void parcel(int key, Future<Long> date, List<long[]> contents) {
                plain(key, date.get() + contents.get(1).length);
            }

            @Override
            public void finish(int key) {
                results.publish(name, Long.toString(sum));
            }
        }
    }
}
