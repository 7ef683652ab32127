package idem.cluster.warmup;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Publisher;
import idem.api.Selective;
import idem.api.Sender;

/** Publishes each round's sums, and makes of them the scale of a later round. */
public interface Auditor {
    Future<Double> scale(int round);

    void report(double[] totals, String checks);

    final class InTurn implements Auditor, Selective {
        /** A worker sends a round only once the next has ended, so a scale can't wait for either of those. */
        private static final int LAG_ROUNDS = 3;

        private final Sender source;
        private final Sender[] sums;
        private final Publisher results;
        private String text = "";
        private double total;

        InTurn(Sender source, Sender[] sums, Publisher results) {
            this.source = source;
            this.sums = sums;
            this.results = results;
        }

        @Override
        public Sender nextSender() {
            return source;
        }

        @Override
        public Future<Double> scale(int round) {
            if (round >= LAG_ROUNDS) {
                text = "";
                for (Sender sum : sums) {
                    Idem.serve(sum);
                }
                results.publish("round-" + (round - LAG_ROUNDS), text);
            }
            return Future.of(1 / (1 + total));
        }

        @Override
        public void report(double[] totals, String checks) {
            total += totals[0];
            text += checks;
        }
    }
}
