package idem.cluster.warmup;

import idem.api.Future;
import idem.api.Idem;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;

/** Leaves each round's items to a task, and sends on what comes of them a round later. */
public interface Worker {
    void take(int key, double amount, Future<Double> scale);

    void endRound(int nextKey);

    record Items(int[] keys, double[] amounts) {}

    record Round(Future<Items> roots, Future<Double> scale, int nextKey) {}

    final class Deferring implements Worker {
        private final Sum sum;
        private final Queue<Round> unsent = new ArrayDeque<>();
        private Future<Double> latestScale = Future.of(1.0);
        private int[] keys = {};
        private double[] amounts = {};
        private int count;

        Deferring(Sum sum) {
            this.sum = sum;
        }

        @Override
        public void take(int key, double amount, Future<Double> scale) {
            if (count == keys.length) {
                keys = Arrays.copyOf(keys, 2 * count + 1);
                amounts = Arrays.copyOf(amounts, keys.length);
            }
            keys[count] = key;
            amounts[count++] = amount;
            latestScale = scale;
        }

        @Override
        public void endRound(int nextKey) {
            Future<Items> roots = Idem.task(
                    items -> new Items(items.keys(), roots(items.amounts())),
                    new Items(Arrays.copyOf(keys, count), Arrays.copyOf(amounts, count)));
            unsent.add(new Round(roots, latestScale, nextKey));
            count = 0;
            if (unsent.size() > 1) {
                send(unsent.remove());
            }
        }

        private void send(Round round) {
            double scale = round.scale().get();
            Items items = round.roots().get();
            double[] roots = items.amounts();
            for (int i = 0; i < roots.length; i++) {
                sum.add(items.keys()[i], scale * roots[i], Double.doubleToLongBits(roots[i]));
            }
            sum.mark(round.nextKey());
        }

        /** With Newton's steps inside it, this loop soon gets a kernel, and so the loop compiler is loaded too. */
        private static double[] roots(double[] amounts) {
            double[] roots = new double[amounts.length];
            for (int i = 0; i < roots.length; i++) {
                double root = 1;
                for (int step = 0; step < 3; step++) {
                    root = (root + amounts[i] / root) / 2;
                }
                roots[i] = root;
            }
            return roots;
        }
    }
}
