package idem.engine.channels;

/**
 * A worker thread's spare arrays. A channel holds one only while it has words in it, so the few that are in use stay in
 * the cache, and 100,000 quiet channels cost no memory.
 */
final class Buffers {
    static final int[] NONE = {};

    private static final ThreadLocal<Buffers> OF_THREAD = ThreadLocal.withInitial(Buffers::new);
    private static final int LEAST_SHIFT = 5;
    private static final int MOST_SHIFT = 17;
    private static final int WORDS_PER_SIZE = 1 << 18;
    private static final int MOST_PER_SIZE = 1024;

    private final int[][][] spare = new int[MOST_SHIFT + 1][][];
    private final int[] counts = new int[MOST_SHIFT + 1];

    private Buffers() {
        for (int shift = LEAST_SHIFT; shift <= MOST_SHIFT; shift++) {
            spare[shift] = new int[Math.min(WORDS_PER_SIZE >> shift, MOST_PER_SIZE)][];
        }
    }

    static Buffers ofThisThread() {
        return OF_THREAD.get();
    }

    int[] take(int words) {
        int shift = Math.max(LEAST_SHIFT, 32 - Integer.numberOfLeadingZeros(Math.max(words, 1) - 1));
        if (shift > MOST_SHIFT) {
            return new int[(int) Math.min(5L * words / 4, Integer.MAX_VALUE - 8)];
        }
        if (counts[shift] == 0) {
            return new int[1 << shift];
        }
        int[] array = spare[shift][--counts[shift]];
        spare[shift][counts[shift]] = NONE;
        return array;
    }

    void give(int[] array) {
        int shift = Integer.numberOfTrailingZeros(array.length);
        if (shift >= LEAST_SHIFT
                && shift <= MOST_SHIFT
                && array.length == 1 << shift
                && counts[shift] < spare[shift].length) {
            spare[shift][counts[shift]++] = array;
        }
    }

    /** Returns an array of at least {@code words} that starts with {@code old}'s from {@code from} to {@code to}. */
    int[] exchange(int[] old, int from, int to, int words) {
        int[] array = take(words);
        System.arraycopy(old, from, array, 0, to - from);
        give(old);
        return array;
    }
}
