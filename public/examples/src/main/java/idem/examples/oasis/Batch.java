package idem.examples.oasis;

/** Consecutive events, handled together. A batch's numbers are an array by event, which is empty if all are zero. */
final class Batch {
    static final int EVENTS = 64;

    private Batch() {}

    /** There is always a last batch, after which the reports publish. */
    static int count(int events) {
        return Math.max(1, Math.ceilDiv(events, EVENTS));
    }

    static double[] nothing() {
        return new double[0];
    }

    /** Returns the sum, for which it may reuse {@code total}. */
    static double[] add(double[] total, double[] more) {
        double[] sum = total.length < more.length ? new double[more.length] : total;
        for (int event = 0; event < more.length; event++) {
            sum[event] += more[event];
        }
        return sum;
    }
}
