package idem.samples;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;

/** A well sends numbers to a refinery, whose work for each is a setting. So an edit of that skips the well, and can take as long as wanted. */
public final class Refinery implements Program {
    public interface Taker {
        void take(long number);
    }

    @Override
    public void wire(Wiring wiring) {
        int rounds = wiring.setting("rounds", 1);
        Taker refinery = wiring.create("refinery", Taker.class, new Still(rounds, wiring.publisher("refined-*")));
        wiring.create("well", Taker.class, count -> {
                    for (long number = 0; number < count; number++) {
                        refinery.take(stirred(number, 5));
                    }
                })
                .take(60);
    }

    private static long stirred(long seed, int millions) {
        long value = seed;
        for (long step = 0; step < 1_000_000L * millions; step++) {
            value = (value ^ value >>> 29) * 31 + step;
        }
        return value;
    }

    private static final class Still implements Taker {
        private final int rounds;
        private final Publisher results;
        private long total;
        private int taken;

        Still(int rounds, Publisher results) {
            this.rounds = rounds;
            this.results = results;
        }

        @Override
        public void take(long number) {
            total = stirred(total + number, rounds);
            results.publish("refined-" + taken++, Long.toString(total));
        }
    }
}
