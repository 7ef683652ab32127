package idem.examples.catloss;

import java.util.Arrays;

/** What one period's events have done to a policy, each as a share of its value, in the order assessed. */
final class Damages {
    private static final int LEAST_GROWTH = 8;

    private int[] events = {};
    private int[] years = {};
    private double[] shares = {};
    private int count;

    void add(int event, int year, double share) {
        if (count == events.length) {
            int room = count + count / 4 + LEAST_GROWTH;
            events = Arrays.copyOf(events, room);
            years = Arrays.copyOf(years, room);
            shares = Arrays.copyOf(shares, room);
        }
        events[count] = event;
        years[count] = year;
        shares[count++] = share;
    }

    void clear() {
        count = 0;
    }

    int count() {
        return count;
    }

    int event(int i) {
        return events[i];
    }

    int year(int i) {
        return years[i];
    }

    double share(int i) {
        return shares[i];
    }
}
