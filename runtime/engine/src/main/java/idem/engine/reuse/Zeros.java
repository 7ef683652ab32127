package idem.engine.reuse;

import java.util.Arrays;

/**
 * Leaves the zeros out of words. Arrays by year or by event are often nearly empty, and sealing a word costs more than looking at it.
 *
 * <pre>
 * for each 32 words: a bit for each that is not 0: int | those
 * </pre>
 */
public final class Zeros {
    private Zeros() {}

    /** Returns how many words the first {@code count} take once they are packed. */
    public static int packedWords(int[] words, int count) {
        int kept = Math.ceilDiv(count, Integer.SIZE);
        for (int i = 0; i < count; i++) {
            kept += oneUnlessZero(words[i]);
        }
        return kept;
    }

    /** Each word is written before it is known to be wanted, so there must be room for one more. */
    public static void pack(int[] words, int count, int[] into, int offset) {
        for (int from = 0, end = offset; from < count; from += Integer.SIZE) {
            int maskAt = end++;
            int mask = 0;
            for (int bit = 0, bits = Math.min(Integer.SIZE, count - from); bit < bits; bit++) {
                int word = words[from + bit];
                into[end] = word;
                end += oneUnlessZero(word);
                mask |= oneUnlessZero(word) << bit;
            }
            into[maskAt] = mask;
        }
    }

    /** Writes the {@code count} words that were packed from {@code start} on. */
    public static void unpack(int[] packed, int start, int[] into, int offset, int count) {
        Arrays.fill(into, offset, offset + count, 0);
        for (int from = offset, next = start; from < offset + count; from += Integer.SIZE) {
            for (int mask = packed[next++]; mask != 0; mask &= mask - 1) {
                into[from + Integer.numberOfTrailingZeros(mask)] = packed[next++];
            }
        }
    }

    private static int oneUnlessZero(int word) {
        return (word | -word) >>> (Integer.SIZE - 1);
    }
}
