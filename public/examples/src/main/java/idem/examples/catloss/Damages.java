package idem.examples.catloss;

import java.util.Arrays;

/** What one period's events have done to a policy, each as a share of its value, in the order assessed. */
final class Damages {
    private static final int LEAST_GROWTH = 16;

    /** For each, its event and year, and then the bits of its share. Three arrays would miss the cache three times. */
    private long[] pairs = {};

    private int end;

    void add(int event, int year, double share) {
        if (end == pairs.length) {
            pairs = Arrays.copyOf(pairs, end + end / 8 * 2 + LEAST_GROWTH);
        }
        pairs[end++] = (long) event << Integer.SIZE | year;
        pairs[end++] = Double.doubleToLongBits(share);
    }

    void clear() {
        end = 0;
    }

    int count() {
        return end / 2;
    }

    int event(int i) {
        return (int) (pairs[2 * i] >> Integer.SIZE);
    }

    int year(int i) {
        return (int) pairs[2 * i];
    }

    double share(int i) {
        return Double.longBitsToDouble(pairs[2 * i + 1]);
    }
}
