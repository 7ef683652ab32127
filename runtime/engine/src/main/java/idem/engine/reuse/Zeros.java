package idem.engine.reuse;

import java.util.Arrays;

/**
 * Leaves the zeros out of words. Arrays by year or by event are often nearly empty, and storing a word costs far more than looking at it.
 *
 * <pre>
 * for each stretch: zeros:16, other words:16 | those other words
 * </pre>
 */
public final class Zeros {
    private static final int COUNT_BITS = 16;
    private static final int LONGEST = 1 << 12;
    private static final int[] ALL_ZEROS = new int[LONGEST];

    private Zeros() {}

    /** Returns how many words so many may take once they are packed. */
    public static int mostPackedWords(int count) {
        return count + count / LONGEST + 2;
    }

    /** Packs the words from {@code from} up to {@code to}, and returns where they end, or -1 if that would be beyond {@code limit}. */
    public static int pack(int[] words, int from, int to, int[] into, int offset, int limit) {
        int end = offset;
        for (int at = from; at < to; ) {
            int most = Math.min(LONGEST, to - at);
            int zeros = Arrays.mismatch(words, at, at + most, ALL_ZEROS, 0, most);
            int start = at + (zeros < 0 ? most : zeros);
            int stop = endOfOthers(words, start, Math.min(to, start + LONGEST));
            if (stop - start >= limit - end) {
                return -1;
            }
            into[end++] = (start - at) << COUNT_BITS | (stop - start);
            for (at = start; at < stop; at++) {
                into[end++] = words[at];
            }
        }
        return end;
    }

    /** Writes what was packed from {@code from} up to {@code to} over zeros. */
    public static void unpack(int[] packed, int from, int to, int[] zeros) {
        for (int next = from, at = 0; next < to; ) {
            int head = packed[next++];
            at += head >>> COUNT_BITS;
            for (int stop = next + (char) head; next < stop; next++) {
                zeros[at++] = packed[next];
            }
        }
    }

    /** A single zero is no longer than the head of another stretch. */
    private static int endOfOthers(int[] words, int from, int to) {
        for (int at = from; at < to - 1; at++) {
            if ((words[at] | words[at + 1]) == 0) {
                return at;
            }
        }
        return to;
    }
}
