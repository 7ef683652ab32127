package idem.examples.catloss;

import static idem.examples.common.Scramble.mix;

/** The part of a policy that needs no index, and is nearly all of the work. */
record Sampler(long seed, int policy, double fragility, int samples) {
    /** Returns what an event does to the policy, as a share of its value. */
    double damage(int event, double intensity) {
        return meanDamage(intensity * fragility, streamOf(event), samples);
    }

    long streamOf(int event) {
        return mix(mix(seed + event) + policy);
    }

    private static double meanDamage(double stress, long stream, int samples) {
        double sum = 0;
        for (int s = 0; s < samples; s++) {
            double u = (double) (mix(stream + s) >>> 11) * 0x1p-53;
            double t = stress * (0.5 + u);
            sum += (t * t) / (1 + t * t);
        }
        return sum / samples;
    }
}
