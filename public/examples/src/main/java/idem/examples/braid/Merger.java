package idem.examples.braid;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Merged;
import idem.api.Publisher;
import idem.examples.common.Dice;

/** Serves all the sources by key, and passes numbers on to the drain. */
interface Merger extends Merged {
    void count(int key, short value);

    void add(long key, long value);

    void weigh(long key, Future<Long> future, float weight);

    void note(long key, String text);

    void finish(long key);

    final class Restless implements Merger {
        private static final int FLOOD_REQUESTS = 5000;

        private final Pattern pattern;
        private final String name;
        private final Publisher results;
        private final Drain drain;
        private final Dice dice = new Dice(0);
        private int published;

        Restless(Pattern pattern, String name, Publisher results, Drain drain) {
            this.pattern = pattern;
            this.name = name;
            this.results = results;
            this.drain = drain;
        }

        @Override
        public void count(int key, short value) {
            add(key, value);
        }

        @Override
        public void add(long key, long value) {
            dice.stir(key + 31 * value);
            if (dice.oneIn(pattern.eventOdds())) {
                act();
            }
        }

        @Override
        public void weigh(long key, Future<Long> future, float weight) {
            add(key, Float.floatToIntBits(weight) + (dice.oneIn(pattern.eventOdds()) ? future.get() : 0));
        }

        @Override
        public void note(long key, String text) {
            add(key, text.hashCode());
        }

        @Override
        public void finish(long key) {
            publish();
            drain.finish();
        }

        private void act() {
            if (dice.oneIn(pattern.failOdds())) {
                throw new IllegalStateException(name + " has had enough");
            }
            if (dice.oneIn(2)) {
                Idem.self(Merger.class).add(dice.next(), 1);
            } else if (dice.oneIn(10_000 / pattern.eventOdds())) {
                publish();
                for (int left = FLOOD_REQUESTS; left > 0; left--) {
                    drain.pour(dice.next());
                }
            } else {
                drain.pour(dice.next());
            }
        }

        private void publish() {
            results.publish(name + "-" + published++, Long.toString(dice.next()));
        }
    }
}
