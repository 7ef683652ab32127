package idem.oasis.model;

import java.util.Arrays;

/**
 * A vulnerability function.
 *
 * @param intensities ascending ids of intensity bins or, for a dependent coverage, of its source's damage bins
 * @param probabilities by intensity, and then by damage bin
 */
public record Curve(int[] intensities, double[][] probabilities) {
    /** Adds a part of the probabilities at an intensity to {@code sum}. An unknown intensity does no damage. */
    public void addTo(double[] sum, int intensity, double weight) {
        int index = Arrays.binarySearch(intensities, intensity);
        if (index < 0) {
            sum[0] += weight;
            return;
        }
        for (int bin = 0; bin < sum.length; bin++) {
            sum[bin] += probabilities[index][bin] * weight;
        }
    }
}
