package idem.examples.catloss;

import idem.api.Future;
import java.util.Arrays;

/** What a policy has been asked to assess in one period, in order. */
final class Assessments {
    private static final int SPARE_ROOM = 16;

    private final Future<Double> index;
    private int[] events;
    private int[] years;

    /** Intensities, until {@link #sample} turns each into a share of the policy's value. */
    private double[] amounts;

    private int count;

    Assessments(Future<Double> index, int expectedCount) {
        this.index = index;
        events = new int[expectedCount + expectedCount / 8 + SPARE_ROOM];
        years = new int[events.length];
        amounts = new double[events.length];
    }

    int count() {
        return count;
    }

    void add(int event, int year, double intensity) {
        if (count == events.length) {
            grow();
        }
        events[count] = event;
        years[count] = year;
        amounts[count++] = intensity;
    }

    void sample(Sampler sampler) {
        for (int i = 0; i < count; i++) {
            amounts[i] = sampler.damage(events[i], amounts[i]);
        }
    }

    void claim(Claimant claimant) {
        double periodIndex = index.get();
        for (int i = 0; i < count; i++) {
            claimant.claim(events[i], years[i], periodIndex, amounts[i]);
        }
    }

    private void grow() {
        events = Arrays.copyOf(events, 2 * count);
        years = Arrays.copyOf(years, 2 * count);
        amounts = Arrays.copyOf(amounts, 2 * count);
    }
}
