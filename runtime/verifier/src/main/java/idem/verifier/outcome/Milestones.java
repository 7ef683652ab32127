package idem.verifier.outcome;

import java.util.Arrays;

/**
 * Samples of a history's hash, by which two histories that differ show where they parted. One is taken as each of the
 * first eight requests begins, and then four for each doubling: 10, 12, 14, 16, 20, 24 and so on.
 *
 * <p>A sample is only the hash's top 16 bits, high byte first. That is enough because the hash is chained: a difference
 * that one sample misses, as one in 65,536 does, shows in the next.
 */
public final class Milestones {
    private static final int BYTES_EACH = 2;
    private static final int PER_DOUBLING = 4;

    private Milestones() {}

    /** Tells whether a sample is taken at this request, counted from 1: it has at most three significant bits. */
    public static boolean isAt(long request) {
        return request < Long.lowestOneBit(request) * (2 * PER_DOUBLING);
    }

    /** Returns a new array, since a checkpoint may still be reading the old one. */
    public static byte[] append(byte[] milestones, long hash) {
        byte[] longer = Arrays.copyOf(milestones, milestones.length + BYTES_EACH);
        longer[milestones.length] = (byte) (hash >>> 56);
        longer[milestones.length + 1] = (byte) (hash >>> 48);
        return longer;
    }

    /** Returns how many samples two histories have in common before the first that differs. */
    public static int agreeing(byte[] some, byte[] others) {
        int mismatch = Arrays.mismatch(some, others);
        return (mismatch < 0 ? some.length : mismatch) / BYTES_EACH;
    }

    /** Returns the request at which the {@code n}th sample is taken, from 1, or 0 for none. */
    public static long requestAt(int n) {
        return n < PER_DOUBLING ? n : (long) (PER_DOUBLING + n % PER_DOUBLING) << (n / PER_DOUBLING - 1);
    }
}
