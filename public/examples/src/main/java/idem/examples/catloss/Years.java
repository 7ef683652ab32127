package idem.examples.catloss;

import java.util.Arrays;
import java.util.PriorityQueue;

/** The gross and the ceded loss of every year. */
final class Years {
    record Amounts(double gross, double ceded) {}

    private final int count;

    // Allocated on first use, so that the wiring doesn't make and ship hundreds of megabytes of zeros.
    private double[] gross = {};
    private double[] ceded = {};

    Years(int count) {
        this.count = count;
    }

    void add(int year, double moreGross, double moreCeded) {
        allocate();
        gross[year] += moreGross;
        ceded[year] += moreCeded;
    }

    Amounts of(int year) {
        allocate();
        return new Amounts(gross[year], ceded[year]);
    }

    double[] gross(int from, int to) {
        return Arrays.copyOfRange(gross, from, to);
    }

    double[] ceded(int from, int to) {
        return Arrays.copyOfRange(ceded, from, to);
    }

    /** Sums in year order. A stream's sum would compensate for rounding, and so give other bits. */
    Amounts total() {
        double totalGross = 0;
        double totalCeded = 0;
        for (int year = 0; year < count; year++) {
            totalGross += gross[year];
            totalCeded += ceded[year];
        }
        return new Amounts(totalGross, totalCeded);
    }

    /** Returns the {@code rank}th largest gross and the {@code rank}th largest ceded, from 1. */
    Amounts largest(int rank) {
        return new Amounts(largest(rank, gross), largest(rank, ceded));
    }

    private void allocate() {
        if (gross.length == 0) {
            gross = new double[count];
            ceded = new double[count];
        }
    }

    /** Every book ranks its years after the last period, when nothing else is left to do, so a sort would be felt. */
    private static double largest(int rank, double[] values) {
        PriorityQueue<Double> top = new PriorityQueue<>();
        for (double value : values) {
            if (top.size() < rank) {
                top.add(value);
            } else if (value > top.element()) {
                top.remove();
                top.add(value);
            }
        }
        return top.element();
    }
}
