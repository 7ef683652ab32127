package idem.engine.channels;

import static java.util.Objects.requireNonNull;

import idem.engine.wire.WordBuffer;
import java.util.ArrayDeque;

/** The part of a queue that is behind the array being read, so that a queue grows without being copied. */
final class Overflow {
    private final ArrayDeque<Piece> pieces = new ArrayDeque<>(3);
    private int words;

    /** Whole entries, from the start of an array up to {@code end}. */
    record Piece(int[] array, int end) {}

    int words() {
        return words;
    }

    /** Appends a piece, and returns its array if that is no longer needed, or else {@link Buffers#NONE}. */
    int[] add(int[] array, int count) {
        words = Math.addExact(words, count);
        Piece last = pieces.peekLast();
        if (last == null || last.array.length - last.end < count) {
            pieces.addLast(new Piece(array, count));
            return Buffers.NONE;
        }
        System.arraycopy(array, 0, last.array, last.end, count);
        pieces.removeLast();
        pieces.addLast(new Piece(last.array, last.end + count));
        return array;
    }

    /** Copies all the entries but those in the first so many {@code positions}. */
    void copyAfter(long positions, WordBuffer out) {
        long left = positions;
        for (Piece piece : pieces) {
            left = Entry.copyAfter(left, piece.array, 0, piece.end, out);
        }
    }

    int[] firstArray() {
        return pieces.getFirst().array;
    }

    Piece removeFirst() {
        Piece first = requireNonNull(pieces.pollFirst());
        words -= first.end;
        return first;
    }
}
