package idem.engine.channels;

import idem.engine.wire.WordBuffer;
import java.util.Arrays;

/**
 * A worker thread's scratch space and spare arrays. A channel holds an array only while it has words in it, so the few that are in use stay in
 * the cache, and 100,000 quiet channels cost no memory.
 */
final class Buffers {
    static final int[] NONE = {};

    private static final ThreadLocal<Buffers> OF_THREAD = ThreadLocal.withInitial(Buffers::new);
    private static final int LEAST_SHIFT = 5;
    private static final int MOST_SHIFT = 20;

    /** No larger array is kept. */
    static final int LARGEST_WORDS = 1 << MOST_SHIFT;

    /** Queues fill and drain in waves. What doesn't fit here between two waves is allocated again, and promoted. */
    private static final long MOST_WORDS =
            Runtime.getRuntime().maxMemory() / 16 / Runtime.getRuntime().availableProcessors() / Integer.BYTES;

    final WordBuffer scratch = new WordBuffer();

    private final int[][][] spare = new int[MOST_SHIFT + 1][1][];
    private final int[] counts = new int[MOST_SHIFT + 1];
    private long spareWords;

    private Buffers() {}

    static Buffers ofThisThread() {
        return OF_THREAD.get();
    }

    int[] take(int words) {
        int shift = Math.max(LEAST_SHIFT, 32 - Integer.numberOfLeadingZeros(Math.max(words, 1) - 1));
        if (shift > MOST_SHIFT) {
            return new int[(int) Math.min(5L * words / 4, Integer.MAX_VALUE - 8)];
        }
        return counts[shift] == 0 ? new int[1 << shift] : pop(shift);
    }

    void give(int[] array) {
        int shift = Integer.numberOfTrailingZeros(array.length);
        if (shift < LEAST_SHIFT || shift > MOST_SHIFT || array.length != 1 << shift) {
            return;
        }
        if (counts[shift] == spare[shift].length) {
            spare[shift] = Arrays.copyOf(spare[shift], 2 * counts[shift]);
        }
        spare[shift][counts[shift]++] = array;
        spareWords += array.length;
        while (spareWords > MOST_WORDS) {
            var _ = pop(bulkiestShift());
        }
    }

    /** Returns an array of at least {@code words} that starts with {@code old}'s from {@code from} to {@code to}. */
    int[] exchange(int[] old, int from, int to, int words) {
        int[] array = take(words);
        System.arraycopy(old, from, array, 0, to - from);
        give(old);
        return array;
    }

    private int[] pop(int shift) {
        int[] array = spare[shift][--counts[shift]];
        spare[shift][counts[shift]] = NONE;
        spareWords -= 1 << shift;
        return array;
    }

    private int bulkiestShift() {
        int bulkiest = LEAST_SHIFT;
        for (int shift = LEAST_SHIFT; shift <= MOST_SHIFT; shift++) {
            if ((long) counts[shift] << shift > (long) counts[bulkiest] << bulkiest) {
                bulkiest = shift;
            }
        }
        return bulkiest;
    }
}
