package probe;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.util.ArrayList;
import java.util.List;

/**
 * Silos fill large arrays from one end, so that most of each checkpoint is unchanged or zero, and now and then stir an old part.
 * They are sent rows of keys and doubles, which in some rounds are in order and alike, and in others are not.
 */
public final class Silos implements Program {
    private static final int ROUNDS_PER_REPORT = 20;
    private static final int ROWS = 500;

    public interface Carter {
        void cart();
    }

    public interface Silo {
        void pour(long turn, int key, int grade, double weight);

        Future<Long> weigh();
    }

    @Override
    public void wire(Wiring wiring) {
        Terms terms = Terms.in(wiring);
        List<Silo> silos = new ArrayList<>();
        for (int i = terms.draw(0, 3, 6); i > 0; i--) {
            silos.add(wiring.create("silo-" + i, Silo.class, new Bin(terms.draw(i, 1, 3) * rounds(terms) * ROWS)));
        }
        wiring.create("carter", Carter.class, new Cart(terms, silos, wiring.publisher("round.*")))
                .cart();
    }

    private static int rounds(Terms terms) {
        return 2 * ROUNDS_PER_REPORT * terms.scale();
    }

    private record Cart(Terms terms, List<Silo> silos, Publisher results) implements Carter {
        @Override
        public void cart() {
            long state = terms.seed();
            long turn = 0;
            for (int round = 1; round <= rounds(terms); round++) {
                for (int row = 0; row < ROWS; row++, turn++) {
                    state = Terms.stir(state, turn);
                    int key = round % 3 == 0 ? (int) state >> (round % 32) : (int) turn * (round % 7);
                    for (Silo silo : silos) {
                        silo.pour(turn, key, round % 2 == 0 ? round : -row, weight(round, row, state));
                    }
                }
                if (round % ROUNDS_PER_REPORT == 0) {
                    List<Future<Long>> sums = new ArrayList<>();
                    for (Silo silo : silos) {
                        sums.add(silo.weigh());
                    }
                    for (Future<Long> sum : sums) {
                        state = Terms.stir(state, sum.get());
                    }
                    terms.publish(results, "round." + round, Long.toString(state));
                }
            }
        }

        private static double weight(int round, int row, long state) {
            double alike = Math.scalb(1 + (state >>> 12) * 0x1p-52, (int) (state & 0xff) % (1 + round % 19));
            return switch (round % 5) {
                case 0 -> -alike;
                case 1 -> row % 97 == 96 ? -0.0 : alike;
                case 2 -> row % 5 == 4 ? -alike : alike;
                default -> alike;
            };
        }
    }

    private static final class Bin implements Silo {
        private final int size;
        private long[] words = {};
        private int filled;
        private long due;
        private long sum;

        Bin(int size) {
            this.size = size;
        }

        @Override
        public void pour(long turn, int key, int grade, double weight) {
            Terms.requireTurn(turn, due++);
            if (turn == 0) {
                words = new long[size];
            }
            sum = Terms.stir(Terms.stir(sum + key, grade), Double.doubleToLongBits(weight));
            for (int i = 0; i < 600; i++) {
                sum = Terms.stir(sum, i);
            }
            words[filled++] = sum;
            if (turn % 20_011 == 0) {
                words[(int) Long.remainderUnsigned(sum, filled)] ^= sum;
            }
        }

        @Override
        public Future<Long> weigh() {
            for (long word : words) {
                sum = Terms.stir(sum, word);
            }
            return Future.of(sum);
        }
    }
}
