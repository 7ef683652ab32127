package idem.engine.blocks;

import java.util.Arrays;

/**
 * A worker thread's spare arrays, for pages of {@link Blocks} and for scratch space. Each thread has its own, so an array that
 * is used again is likely to be in that core's cache.
 */
public final class BlockPool {
    public static final int[] NONE = {};

    private static final ThreadLocal<BlockPool> OF_THREAD = ThreadLocal.withInitial(BlockPool::new);
    private static final int LEAST_SHIFT = 5;
    static final int LONGEST_ARRAY = Integer.MAX_VALUE - 8;

    /** Queues fill and drain in waves. What doesn't fit here between two waves is allocated again, and promoted. */
    private static final long MOST_WORDS =
            Runtime.getRuntime().maxMemory() / 16 / Runtime.getRuntime().availableProcessors() / Integer.BYTES;

    /** No array of more than 2 to this power is kept. A large heap has room for the rounds of a merge with thousands of senders. */
    private static final int MOST_SHIFT =
            Math.clamp(Long.numberOfTrailingZeros(Long.highestOneBit(MOST_WORDS / 2)), 20, 24);

    private final int[][][] spare = new int[MOST_SHIFT + 1][1][];
    private final int[] counts = new int[MOST_SHIFT + 1];
    private long spareWords;

    private BlockPool() {}

    public static BlockPool ofThisThread() {
        return OF_THREAD.get();
    }

    /** Returns an array of at least so many words, which may hold anything. */
    public int[] take(int words) {
        int shift = Math.max(LEAST_SHIFT, 32 - Integer.numberOfLeadingZeros(Math.max(words, 1) - 1));
        if (shift > MOST_SHIFT) {
            return new int[(int) Math.min(5L * words / 4, LONGEST_ARRAY)];
        }
        return counts[shift] == 0 ? new int[1 << shift] : pop(shift);
    }

    public void give(int[] array) {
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
    public int[] exchange(int[] old, int from, int to, int words) {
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
