package idem.examples.catloss;

import static idem.examples.common.Scramble.mix;

import idem.api.Lanes;

/** The part of a policy that needs no index, and is nearly all of the work. */
record Sampler(long seed, int policy, double fragility, int samples) {
    /** Returns what an event does to the policy, as a share of its value. */
    double damage(int event, double intensity) {
        return meanDamage(intensity * fragility, streamOf(event), samples);
    }

    /** Returns the {@link #damage} of each impact. Each has a lane, so every sum keeps its order. */
    double[] damagesInLanes(Impacts intensities) {
        int count = intensities.amounts().length;
        double[] stresses = new double[count];
        long[] streams = new long[count];
        var impact = new Impacts.Cursor(intensities);
        for (int i = 0; impact.next(); i++) {
            stresses[i] = impact.amount() * fragility;
            streams[i] = streamOf(impact.event());
        }
        return meanDamages(stresses, streams, samples);
    }

    long streamOf(int event) {
        return mix(mix(seed + event) + policy);
    }

    private static double meanDamage(double stress, long stream, int samples) {
        double sum = 0;
        for (int s = 0; s < samples; s++) {
            sum += sample(stress, stream + s);
        }
        return sum / samples;
    }

    private static double[] meanDamages(double[] stresses, long[] streams, int samples) {
        double[] sums = new double[stresses.length];
        for (int s = 0; s < samples; s++) {
            long offset = s;
            Lanes.forEach(sums.length, lane -> sums[lane] += sample(stresses[lane], streams[lane] + offset));
        }
        for (int i = 0; i < sums.length; i++) {
            sums[i] /= samples;
        }
        return sums;
    }

    private static double sample(double stress, long draw) {
        double u = (double) (mix(draw) >>> 11) * 0x1p-53;
        double t = stress * (0.5 + u);
        return (t * t) / (1 + t * t);
    }
}
