package idem.reference;

import java.util.List;

/**
 * Values in the form that {@code docs/receipt.md} defines, which serves both to hash them and to copy them.
 *
 * @param named the classes and futures that the words name, in order, since a name can't be turned back into either
 */
record Words(int[] words, List<Object> named) {
    static long fold(long hash, long x) {
        return Long.rotateLeft((hash ^ x) * 0x9E3779B97F4A7C15L, 29) + 1;
    }

    long foldInto(long start) {
        long hash = start;
        for (int i = 0; i < words.length; i += 2) {
            long high = i + 1 < words.length ? words[i + 1] : 0;
            hash = fold(hash, high << 32 | Integer.toUnsignedLong(words[i]));
        }
        return hash;
    }
}
