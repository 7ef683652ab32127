package idem.cluster.warmup;

import idem.api.Future;
import java.util.ArrayDeque;
import java.util.Queue;

/** Deals out rounds of items, a few rounds ahead of the auditor. */
public interface Source {
    void run();

    record Paced(Dealer[] dealers, Sum[] sums, Auditor auditor) implements Source {
        private static final int ROUNDS_AHEAD = 3;

        /** Most rounds are small, since code that runs once for each batch is the last to be compiled. */
        private static final int[] ITEMS_BY_ROUND = {30, 6, 200, 12, 60, 1, 20, 2000, 40, 9, 90};

        @Override
        public void run() {
            Queue<Future<Double>> unawaited = new ArrayDeque<>();
            int key = 0;
            for (int round = 0; ; round++) {
                Future<Double> scale = auditor.scale(round);
                unawaited.add(scale);
                for (int end = key + ITEMS_BY_ROUND[round % ITEMS_BY_ROUND.length]; key < end; key++) {
                    dealers[key % dealers.length].deal(key, key * 0x9E3779B97F4A7C15L, scale);
                }
                for (Dealer dealer : dealers) {
                    dealer.endRound(key);
                }
                for (Sum sum : sums) {
                    sum.endRound(key);
                }
                if (unawaited.size() > ROUNDS_AHEAD) {
                    unawaited.remove().get();
                }
            }
        }
    }
}
