package idem.cluster.warmup;

import idem.api.Merged;

/** Adds up its workers' amounts by ascending key. */
public interface Sum extends Merged {
    void add(int key, double amount, long check);

    void endRound(int nextKey);

    final class Running implements Sum {
        private final Auditor auditor;
        private final double[] totals = new double[16];
        private long checks;

        Running(Auditor auditor) {
            this.auditor = auditor;
        }

        @Override
        public void add(int key, double amount, long check) {
            totals[key % totals.length] += amount;
            checks = 31 * checks + check;
        }

        @Override
        public void endRound(int nextKey) {
            auditor.report(totals, Long.toHexString(checks));
        }
    }
}
