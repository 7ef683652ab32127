package idem.engine.skipping;

import idem.engine.reuse.Zeros;
import java.util.Arrays;

/**
 * A piece of a tape, as it is sealed.
 *
 * <pre>
 * plain    the words | 0
 * packed   the words, as {@link Zeros} packs them | their count
 * </pre>
 */
final class Piece {
    private Piece() {}

    /** Packs the first {@code count} words, if that halves them. */
    static int[] pack(int[] words, int count) {
        int packedWords = Zeros.packedWords(words, count);
        if (packedWords > count / 2) {
            int[] plain = Arrays.copyOf(words, count + 1);
            plain[count] = 0;
            return plain;
        }
        int[] packed = new int[packedWords + 1];
        Zeros.pack(words, count, packed, 0);
        packed[packedWords] = count;
        return packed;
    }

    static int countOf(int[] piece) {
        int count = piece[piece.length - 1];
        return count == 0 ? piece.length - 1 : count;
    }

    /** Writes {@link #countOf} words. */
    static void unpack(int[] piece, int[] into, int offset) {
        if (piece[piece.length - 1] == 0) {
            System.arraycopy(piece, 0, into, offset, countOf(piece));
        } else {
            Zeros.unpack(piece, 0, into, offset, countOf(piece));
        }
    }
}
