package idem.examples.catloss;

import idem.api.Future;

/** Adds up the books, and publishes every result. */
public interface Group {
    /** Returns a period's price index, which is known once the period before last has ended. */
    Future<Double> index(int period);

    /** Takes one book's figures for each year of a period. */
    void periodTotals(double[] gross, double[] ceded, long[] trails);

    /** Takes one book's figures for the whole run. */
    void bookTotals(long claims, double gross, double ceded, double tailGross, double tailCeded);

    void finish();
}
