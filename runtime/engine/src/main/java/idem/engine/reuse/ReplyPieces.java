package idem.engine.reuse;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Cuts a reply into the pieces that are sealed, and puts those together again. A small reply is its own only piece. A large one is
 * mostly a container of sums, with many zeros, so those are left out:
 *
 * <pre>
 * PACKED | the reply's words: int | the words of all the pieces: int | the reply, as {@link Zeros} packs it
 * </pre>
 */
public final class ReplyPieces {
    /** It takes a few copies of a reply to store it, which the heap must have room for. */
    public static final int MOST_REPLY_WORDS = 1 << 24;

    private static final int LEAST_PACKED_WORDS = 1 << 16;

    /** No value begins with this. */
    private static final int PACKED = Integer.MAX_VALUE;

    private static final int HEAD_WORDS = 3;
    private static final int USUAL_SHRINKING = 8;

    private int[] words = {};
    private int gathered;
    private int pieces;

    /** Says whether it is worth finding out how much {@link #cut} leaves of so many words. */
    public static boolean isPacked(int replyWords) {
        return replyWords >= LEAST_PACKED_WORDS;
    }

    /** Returns the pieces of a reply, with its zeros left out if it is large. */
    public static List<int[]> cut(int[] reply) {
        if (!isPacked(reply.length)) {
            return List.of(reply);
        }
        int[] packed = new int[reply.length / USUAL_SHRINKING];
        int end = Zeros.pack(reply, 0, reply.length, packed, HEAD_WORDS, packed.length);
        if (end < 0) {
            packed = new int[HEAD_WORDS + Zeros.mostPackedWords(reply.length)];
            end = Zeros.pack(reply, 0, reply.length, packed, HEAD_WORDS, packed.length);
        }
        packed[0] = PACKED;
        packed[1] = reply.length;
        packed[2] = end;
        List<int[]> pieces = new ArrayList<>();
        for (int from = 0; from < end; from += SealedReply.MOST_WORDS) {
            pieces.add(Arrays.copyOfRange(packed, from, Math.min(end, from + SealedReply.MOST_WORDS)));
        }
        return pieces;
    }

    /** Returns how many pieces it has had, which is the number of the next. */
    public int count() {
        return pieces;
    }

    /** Takes the next piece, whose seal has been checked, and says whether that was the last. */
    public boolean add(int[] piece) {
        if (pieces++ == 0) {
            words = piece[0] == PACKED && piece[2] > piece.length ? Arrays.copyOf(piece, piece[2]) : piece;
        } else {
            System.arraycopy(piece, 0, words, gathered, piece.length);
        }
        gathered += piece.length;
        return gathered == words.length;
    }

    public long packedBytes() {
        return (long) Integer.BYTES * words.length;
    }

    /** Returns the reply, once it has had the last piece. */
    public int[] reply() {
        if (words[0] != PACKED) {
            return words;
        }
        int[] reply = new int[words[1]];
        Zeros.unpack(words, HEAD_WORDS, words.length, reply);
        return reply;
    }
}
