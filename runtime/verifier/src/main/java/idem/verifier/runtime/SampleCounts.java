package idem.verifier.runtime;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Serves Commons Math's distributions over a sample, which count how often each value occurs in a hash map. */
public final class SampleCounts {
    /** More than the library's running sum of probabilities can be off by, for each value. */
    private static final double ROUNDING = 0x1p-50;

    private SampleCounts() {}

    /**
     * {@return the entries in the order of the JDK's own map} For boxes of one class, that follows from their values and the
     * order of their insertion, and never from an address.
     */
    public static Set<Map.Entry<Object, Object>> inJdkOrder(Map<Object, Object> counts) {
        // Any class can take the library's name, and then pass any map.
        Map<Object, Object> copy = new StableMap<>(counts);
        if (!copy.keySet().stream().allMatch(Double.class::isInstance)
                && !copy.keySet().stream().allMatch(Integer.class::isInstance)) {
            return copy.entrySet();
        }
        // One at a time, so that the table grows as the library's would have.
        Map<Object, Object> hashed = new HashMap<>();
        copy.forEach(hashed::put);
        return new StableMap<>(hashed).entrySet();
    }

    /**
     * {@return the sample's true quantile} The library takes its map's order for ascending. Where that misleads it, a sample
     * that is not sorted fails.
     *
     * @param counts null if the program gave the values in an order of its own
     */
    public static double soundQuantile(double quantile, double probability, @Nullable Map<Double, Integer> counts) {
        if (counts == null) {
            return quantile;
        }
        double below = 0;
        double above = 0;
        double all = 0;
        double last = Double.NEGATIVE_INFINITY;
        boolean isSorted = true;
        for (Map.Entry<Double, Integer> count : counts.entrySet()) {
            below += Double.compare(count.getKey(), quantile) < 0 ? count.getValue() : 0;
            above += Double.compare(count.getKey(), quantile) > 0 ? count.getValue() : 0;
            all += count.getValue();
            isSorted &= Double.compare(count.getKey(), last) >= 0;
            last = count.getKey();
        }
        if (isSorted) {
            return quantileOfSorted(probability, counts, all);
        }
        if ((below > 0 && below / all >= probability) || above / all > 1 - probability + ROUNDING * counts.size()) {
            throw new Error(Unavailable.message(
                    "EnumeratedRealDistribution.inverseCumulativeProbability",
                    "the library would give a wrong quantile at " + probability + "; sort the sample first"));
        }
        return quantile;
    }

    /** Rounds as the library does, since that decides between two neighbours where the probability falls on a step. */
    private static double quantileOfSorted(double probability, Map<Double, Integer> counts, double all) {
        double last = Double.NEGATIVE_INFINITY;
        double total = 0;
        for (Map.Entry<Double, Integer> count : counts.entrySet()) {
            last = count.getKey();
            total += count.getValue() / all;
        }
        double reached = 0;
        for (Map.Entry<Double, Integer> count : counts.entrySet()) {
            reached += count.getValue() / all / total;
            if (reached >= probability) {
                return count.getKey();
            }
        }
        return last;
    }
}
