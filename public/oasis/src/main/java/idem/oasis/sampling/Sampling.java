package idem.oasis.sampling;

/**
 * How ground-up losses are drawn.
 *
 * @param folded whether intensity and damage are made one distribution first: Oasis's "effective damageability"
 * @param correlated whether damage follows its peril's correlation; the hazard always does
 * @param threshold a sample below this is no loss
 * @param singlePrecision whether to round where Oasis keeps a {@code float}, and so draw the very losses that it does
 */
public record Sampling(
        int samples,
        Generator generator,
        PerilRule perilRule,
        boolean folded,
        boolean correlated,
        double threshold,
        boolean singlePrecision) {
    /** A Latin hypercube's strata are kept in 16 bits. */
    public static final int MAX_SAMPLES = 1 << 16;

    /** Where the random numbers come from. */
    public enum Generator {
        MERSENNE_TWISTER,
        HYPERCUBE_ON_TWISTER,
        HYPERCUBE_ON_PHILOX
    }

    double round(double number) {
        return singlePrecision ? (float) number : number;
    }
}
