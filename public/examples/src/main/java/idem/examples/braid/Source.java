package idem.examples.braid;

import idem.api.Future;
import idem.examples.common.Dice;
import java.util.List;

/** Sends each merger its share of every round. */
interface Source {
    void play(int round, Future<Long> early, Future<Long> late);

    final class Fickle implements Source {
        private final Pattern pattern;
        private final Dice dice;
        private final List<Merger> mergers;
        private int method;

        Fickle(Pattern pattern, int id, List<Merger> mergers) {
            this.pattern = pattern;
            this.mergers = mergers;
            dice = new Dice(pattern.seed() + id);
        }

        @Override
        public void play(int round, Future<Long> early, Future<Long> late) {
            long end = pattern.firstKeyOf(round + 1);
            for (Merger merger : mergers) {
                int count = dice.oneIn(pattern.quietOdds()) ? 0 : dice.below(pattern.mostRequests());
                method = round % 3;
                long key = pattern.firstKeyOf(round);
                for (int left = count; left > 0; left--) {
                    // The last keys are often the next round's first, and so tie with the other senders' marks.
                    key += Math.min(end - key, Math.floorMod(dice.next(), pattern.keysPerRound() / count * 2 + 2));
                    send(merger, key, method == 2 ? early : late);
                }
                if (round + 1 < pattern.rounds()) {
                    merger.mark(end);
                } else {
                    merger.close();
                }
            }
        }

        private void send(Merger merger, long key, Future<Long> future) {
            switch (method) {
                case 0 -> {
                    if (key == (int) key) {
                        merger.count((int) key, (short) dice.next());
                    } else {
                        merger.add(key, dice.next());
                    }
                }
                case 1, 2 -> merger.weigh(key, future, dice.below(1000) / 8f);
                case 3 -> merger.weigh(key, Future.of(key), 1);
                default -> merger.note(key, "no " + dice.below(10));
            }
            if (dice.oneIn(pattern.changeOdds())) {
                change(merger, key);
            }
        }

        private void change(Merger merger, long key) {
            switch (dice.below(4)) {
                case 0 -> merger.mark(key);
                case 1 -> {
                    try {
                        merger.add(Long.MIN_VALUE, 0);
                    } catch (IllegalStateException tooLow) {
                        dice.stir(1);
                    }
                }
                default -> method = dice.below(5);
            }
        }
    }
}
