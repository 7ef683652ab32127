package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Merged;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.examples.common.Dice;
import idem.examples.common.Sizes;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Senders with many merges in a shard send their marks by one channel, which may overtake their requests or fall behind them. */
class QuietSendersTest {
    /** Each sender marks some or all of its merges, in any order, and now and then has a request for one. */
    public static final class Murmurs implements Program {
        public interface Hall extends Merged {
            void say(long key, long word);

            Future<Long> ask(long key);
        }

        public interface Speaker {
            void speak();
        }

        static final class Echoes implements Hall {
            private final Publisher results;
            private final String name;
            private long heard;
            private int count;

            Echoes(Publisher results, String name) {
                this.results = results;
                this.name = name;
            }

            @Override
            public void say(long key, long word) {
                heard = 31 * heard + word;
                if (Integer.bitCount(++count) == 1 && count % 3 == 1) {
                    results.publish(name + "-" + count, heard + "\n");
                }
            }

            @Override
            public Future<Long> ask(long key) {
                return Future.of(heard);
            }
        }

        static final class Murmurer implements Speaker {
            private final Hall[] halls;
            private final long[] keys;
            private final boolean[] closed;
            private final Dice dice;
            private final long step;
            private final boolean gushes;

            Murmurer(Hall[] halls, long seed, long step, boolean gushes) {
                this.halls = halls;
                this.step = step;
                this.gushes = gushes;
                keys = new long[halls.length];
                closed = new boolean[halls.length];
                dice = new Dice(seed);
            }

            @Override
            public void speak() {
                Arrays.fill(keys, Long.MIN_VALUE);
                int odds = 2 + dice.below(30);
                for (int round = 0; round < ROUNDS; round++) {
                    long key = Long.MIN_VALUE + 3 * round * step;
                    int first = dice.oneIn(3) ? dice.below(halls.length) : 0;
                    for (int i = 0; i < halls.length; i++) {
                        visit((first + i) % halls.length, key, odds);
                    }
                    if (round == ROUNDS / 2) {
                        gush(key + 2 * step, gushes ? 60_000 : 1);
                    }
                    if (round % 8 == 7) {
                        listen(key + 3 * step);
                    }
                }
                for (int hall = 0; hall < halls.length; hall++) {
                    if (!closed[hall] && !dice.oneIn(20)) {
                        halls[hall].mark(Long.MAX_VALUE);
                    }
                }
            }

            private void visit(int hall, long key, int odds) {
                if (closed[hall] || dice.oneIn(10)) {
                    return;
                }
                if (dice.oneIn(odds)) {
                    halls[hall].say(next(hall, key), dice.next());
                }
                if (dice.oneIn(400)) {
                    halls[hall].close();
                    closed[hall] = true;
                    return;
                }
                halls[hall].mark(next(hall, key));
                if (dice.oneIn(200) && keys[hall] > Long.MIN_VALUE) {
                    try {
                        halls[hall].mark(keys[hall] - 1);
                    } catch (IllegalStateException refused) {
                        halls[hall].say(
                                keys[hall], String.valueOf(refused.getMessage()).hashCode());
                    }
                }
            }

            /** It can't be suspended in here, so many requests are spooled, and the marks that follow them are not. */
            private void gush(long key, int words) {
                if (!closed[0]) {
                    var _ = IntStream.range(0, words).reduce(0, (_, word) -> {
                        halls[0].say(key, word);
                        if (word == words - 1) {
                            halls[0].mark(key);
                            halls[0].mark(key + step);
                        }
                        return word;
                    });
                    keys[0] = key + step;
                }
            }

            /** Waits for a merge that needs every other sender's marks, and lets its answer decide what follows. */
            private void listen(long key) {
                int asked = dice.below(halls.length);
                Future<Long> answer = closed[asked] ? Future.of(0L) : halls[asked].ask(key);
                for (int hall = 0; hall < halls.length; hall++) {
                    if (!closed[hall]) {
                        keys[hall] = key + 1;
                        halls[hall].mark(keys[hall]);
                    }
                }
                dice.stir(answer.get());
            }

            private long next(int hall, long key) {
                keys[hall] = Math.max(keys[hall], key + dice.below(3) * step);
                return keys[hall];
            }
        }

        private static final int ROUNDS = 40;

        @Override
        public void wire(Wiring wiring) {
            var dice = new Dice(new Sizes(wiring.input(), "seed").get("seed", 0, 1));
            Hall[] halls = new Hall[8 + dice.below(40)];
            for (int i = 0; i < halls.length; i++) {
                String name = "hall" + i;
                halls[i] = wiring.create(name, Hall.class, new Echoes(wiring.publisher(name + "-*"), name));
            }
            long step = dice.oneIn(3) ? 1L << 57 : 1;
            boolean gushes = dice.oneIn(2);
            for (int i = 0, speakers = 1 + dice.below(24); i < speakers; i++) {
                int from = dice.oneIn(3) ? dice.below(halls.length) : 0;
                Hall[] own = Arrays.copyOfRange(halls, from, halls.length);
                wiring.create("speaker" + i, Speaker.class, new Murmurer(own, dice.next(), step, gushes && i == 0))
                        .speak();
            }
        }
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("idem.seeds", 24));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theyAreServedAsInTheReferenceWhateverFails(long seed) {
        Subject subject = Workload.sized(Murmurs.class, "seed=" + seed).subject();

        assertThat(subject.outcome().failures()).isEmpty();
        assertThat(Simulation.run(subject, seed).violations()).isEmpty();
    }
}
