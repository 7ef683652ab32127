package idem.oasis.model;

import java.util.Arrays;

/**
 * A vulnerability function.
 *
 * @param intensities ascending ids of intensity bins or, for a dependent coverage, of its source's damage bins
 * @param probabilities by intensity, and then by damage bin
 */
public record Curve(int[] intensities, double[][] probabilities) {
    /** {@return the probability of a damage bin} An unknown intensity does no damage, which is bin 0. */
    public double probability(int intensity, int bin) {
        int index = Arrays.binarySearch(intensities, intensity);
        return index >= 0 ? probabilities[index][bin] : bin == 0 ? 1 : 0;
    }
}
