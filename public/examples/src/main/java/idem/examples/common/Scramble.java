package idem.examples.common;

/** A source of repeatable noise, and of checksums that notice a change of order. */
public final class Scramble {
    private Scramble() {}

    /** One step of SplitMix64. */
    public static long mix(long x) {
        long z = x + 0x9E3779B97F4A7C15L;
        z = (z ^ z >>> 30) * 0xBF58476D1CE4E5B9L;
        z = (z ^ z >>> 27) * 0x94D049BB133111EBL;
        return z ^ z >>> 31;
    }

    /** Mixes again and again, which stands for work that takes time. */
    public static long mix(long x, long rounds) {
        long mixed = x;
        for (long round = 0; round < rounds; round++) {
            mixed = mix(mixed);
        }
        return mixed;
    }
}
