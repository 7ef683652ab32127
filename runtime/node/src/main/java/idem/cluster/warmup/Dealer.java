package idem.cluster.warmup;

import idem.api.Future;
import idem.api.Merged;

/** Passes each item to about half of its workers. */
public interface Dealer extends Merged {
    void deal(int key, long lot, Future<Double> scale);

    void endRound(int nextKey);

    record ByLot(Worker[] workers) implements Dealer {
        @Override
        public void deal(int key, long lot, Future<Double> scale) {
            for (int i = 0; i < workers.length; i++) {
                if (lot << i < 0) {
                    workers[i].take(key, (double) (lot << i >>> 11), scale);
                }
            }
        }

        @Override
        public void endRound(int nextKey) {
            for (Worker worker : workers) {
                worker.endRound(nextKey);
            }
        }
    }
}
