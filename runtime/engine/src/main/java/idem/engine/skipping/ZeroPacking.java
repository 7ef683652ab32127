package idem.engine.skipping;

import java.util.Arrays;

/**
 * Leaves the zeros out of a piece of a tape, since arrays by year or by event are often nearly empty, and sealing a word costs more than
 * looking at it.
 *
 * <pre>
 * plain    the words | 0
 * packed   for each 32 words: a bit for each that is not 0 | those words; and last the count of all words
 * </pre>
 */
final class ZeroPacking {
    private ZeroPacking() {}

    /** Packs the first {@code count} words, if that halves them. */
    static int[] pack(int[] words, int count) {
        int kept = Math.ceilDiv(count, Integer.SIZE);
        for (int i = 0; i < count; i++) {
            kept += (words[i] | -words[i]) >>> (Integer.SIZE - 1);
        }
        if (kept > count / 2) {
            int[] plain = Arrays.copyOf(words, count + 1);
            plain[count] = 0;
            return plain;
        }
        int[] packed = new int[kept + 1];
        int at = 0;
        for (int first = 0; first < count; first += Integer.SIZE) {
            int maskAt = at++;
            int mask = 0;
            for (int i = first; i < Math.min(first + Integer.SIZE, count); i++) {
                int bit = (words[i] | -words[i]) >>> (Integer.SIZE - 1);
                packed[at] = words[i];
                at += bit;
                mask |= bit << i;
            }
            packed[maskAt] = mask;
        }
        packed[kept] = count;
        return packed;
    }

    static int countOf(int[] packed) {
        int count = packed[packed.length - 1];
        return count == 0 ? packed.length - 1 : count;
    }

    /** Writes {@link #countOf} words. */
    static void unpack(int[] packed, int[] into, int offset) {
        int count = packed[packed.length - 1];
        if (count == 0) {
            System.arraycopy(packed, 0, into, offset, packed.length - 1);
            return;
        }
        Arrays.fill(into, offset, offset + count, 0);
        for (int first = offset, at = 0; first < offset + count; first += Integer.SIZE) {
            for (int mask = packed[at++]; mask != 0; mask &= mask - 1) {
                into[first + Integer.numberOfTrailingZeros(mask)] = packed[at++];
            }
        }
    }
}
