package idem.engine.calls;

/** The running hash of {@code docs/receipt.md}. */
public final class Fold {
    private Fold() {}

    public static long of(long hash, long value) {
        return Long.rotateLeft((hash ^ value) * 0x9E3779B97F4A7C15L, 29) + 1;
    }

    /** Folds in a pair of words. */
    public static long of(long hash, int low, int high) {
        return of(hash, Words.toLong(low, high));
    }

    /** Folds in the words from {@code from} up to {@code to}, two at a time. */
    public static long words(long hash, int[] words, int from, int to) {
        long folded = hash;
        int at = from;
        for (; at < to - 1; at += 2) {
            folded = of(folded, Words.getLong(words, at));
        }
        return at < to ? of(folded, Integer.toUnsignedLong(words[at])) : folded;
    }
}
