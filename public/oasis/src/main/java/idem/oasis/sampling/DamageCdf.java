package idem.oasis.sampling;

import idem.oasis.model.DamageBin;
import java.util.List;

/** A cumulative distribution of damage, in steps: one for each bin that it can fall in. */
final class DamageCdf {
    /** The largest {@code float} below 1, at which Oasis takes a distribution to be complete. */
    private static final double COMPLETE = 0.99999994f;

    /** A number that is beyond a distribution's end is moved this far back inside. */
    private static final double INSIDE = 3e-8;

    /** A bin whose mean is this near its middle, as a part of its width, is uniform. */
    private static final double CENTRED = 5e-6;

    private static final int GUIDES_PER_STEP = 32;

    private final List<DamageBin> allBins;
    private final int steps;
    private final int[] bins;

    /** Step s runs from {@code bounds[s]} up to {@code bounds[s + 1]}. */
    private final double[] bounds;

    /** By bin: the height of its step, or 0. */
    private final double[] heights;

    private final double[] starts;
    private final double[] slopes;
    private final double[] skews;

    /** The first step that a number in each equal part of the range can be in, which mostly spares a search. */
    private final int[] guides;

    DamageCdf(double[] probabilities, List<DamageBin> allBins, Sampling sampling) {
        this.allBins = allBins;
        bins = new int[probabilities.length];
        bounds = new double[probabilities.length + 1];
        heights = new double[probabilities.length];
        int count = 0;
        double sum = 0;
        for (int bin = 0; bin < probabilities.length; bin++) {
            sum += probabilities[bin];
            boolean complete = sampling.singlePrecision() && bounds[count] >= COMPLETE;
            double height = sampling.round(sum) - bounds[count];
            if (!complete && height > 0) {
                heights[bin] = height;
                bins[count++] = bin;
                bounds[count] = sampling.round(sum);
            }
        }
        steps = count;
        int sampledSteps = sampling.samples() > 0 ? steps : 0;
        starts = new double[sampledSteps];
        slopes = new double[sampledSteps];
        skews = new double[sampledSteps];
        for (int step = 0; step < sampledSteps; step++) {
            DamageBin bin = allBins.get(bins[step]);
            double width = sampling.round(bin.to() - bin.from());
            double offCentre = width > 0 ? sampling.round(sampling.round(bin.mean() - bin.from()) / width) - 0.5 : 0;
            starts[step] = bin.from();
            slopes[step] = width / sampling.round(bounds[step + 1] - bounds[step]);
            skews[step] = Math.abs(offCentre) <= CENTRED ? 0 : 6 * offCentre;
        }
        guides = new int[sampledSteps == 0 ? 0 : Integer.highestOneBit(GUIDES_PER_STEP * steps) + 1];
        int step = 0;
        for (int guide = 0; guide < guides.length; guide++) {
            while (step < steps - 1 && bounds[step + 1] * (guides.length - 1) <= guide) {
                step++;
            }
            guides[guide] = step;
        }
    }

    /** {@return the mean of the bins' means, raised to the power 1 or 2} */
    double moment(int power) {
        double sum = 0;
        for (int step = 0; step < steps; step++) {
            double mean = allBins.get(bins[step]).mean();
            sum += heights[bins[step]] * (power == 1 ? mean : mean * mean);
        }
        return sum;
    }

    /** {@return the probability of each damage bin} */
    double[] probabilities() {
        return heights;
    }

    /** As in Oasis, only the model's first bin can stand for no loss. */
    double chanceOfLoss() {
        boolean secondIsFirst = allBins.getFirst().id() < 0 && allBins.get(1).mean() == 0;
        return Math.max(0, 1 - heights[0] - (secondIsFirst ? heights[1] : 0));
    }

    DamageBin worstBin() {
        return allBins.get(bins[steps - 1]);
    }

    /**
     * Turns numbers from 0 to 1 into losses. It takes many at once, since in Idem each call of a method with a loop pays for
     * the chance of being suspended.
     *
     * @param cost what one unit of damage costs
     * @param sampledBins where each loss's bin goes too, unless it is empty
     */
    void sample(double[] uniforms, int from, int count, double cost, double[] losses, int[] sampledBins, int to) {
        double end = bounds[steps];
        int lastGuide = guides.length - 1;
        for (int i = 0; i < count; i++) {
            double number = uniforms[from + i] < end ? uniforms[from + i] : end - INSIDE;
            int step = guides[Math.min((int) (number * lastGuide), lastGuide)];
            while (bounds[step + 1] <= number) {
                step++;
            }
            losses[to + i] = (float) (damage(step, number - bounds[step]) * cost);
            if (sampledBins.length > 0) {
                sampledBins[to + i] = bins[step];
            }
        }
    }

    /** Takes how much of the step's probability lies below the damage. */
    private double damage(int step, double probability) {
        double skew = skews[step];
        if (skew == 0) {
            return starts[step] + probability * slopes[step];
        }
        // At a part t of the way through the bin the density is 1 + skew * (2t - 1). This inverts its integral.
        double height = bounds[step + 1] - bounds[step];
        double root = Math.sqrt((1 - skew) * (1 - skew) + 4 * skew * probability / height);
        return starts[step] + height * (root - 1 + skew) / (2 * skew) * slopes[step];
    }
}
