package idem.verifier.runtime;

import java.util.Random;
import java.util.random.RandomGenerator;

/**
 * Replaces the draws for which the JDK's ziggurat calls {@code Math.exp}. A program's subclass of {@link Random} is asked
 * itself: it has its own override, or has been given one that calls the {@code inherited} method here.
 */
public final class Draws {
    private Draws() {}

    /** Only {@link Random}'s own method is strict. */
    public static double nextGaussian(RandomGenerator random) {
        return random instanceof Random strict ? strict.nextGaussian() : Ziggurat.gaussian(random);
    }

    public static double nextGaussian(RandomGenerator random, double mean, double deviation) {
        return random instanceof Identified
                ? random.nextGaussian(mean, deviation)
                : inheritedNextGaussian(random, mean, deviation);
    }

    public static double nextExponential(RandomGenerator random) {
        return random instanceof Identified ? random.nextExponential() : inheritedNextExponential(random);
    }

    public static double inheritedNextGaussian(RandomGenerator random, double mean, double deviation) {
        if (deviation < 0) {
            throw new IllegalArgumentException("standard deviation must be non-negative");
        }
        return mean + deviation * Ziggurat.gaussian(random);
    }

    public static double inheritedNextExponential(RandomGenerator random) {
        return Ziggurat.exponential(random);
    }
}
