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

    private int[] words = {};
    private int gathered;
    private int pieces;

    /** Says whether it is worth finding out how much {@link #cut} leaves of so many words. */
    public static boolean isPacked(int replyWords) {
        return replyWords >= LEAST_PACKED_WORDS;
    }

    /** Returns how many words a reply's pieces have in all. */
    public static int wordsOf(int[] reply) {
        return isPacked(reply.length) ? HEAD_WORDS + Zeros.packedWords(reply, reply.length) : reply.length;
    }

    /** Takes a reply, and its {@link #wordsOf}. */
    public static List<int[]> cut(int[] reply, int packedWords) {
        if (!isPacked(reply.length)) {
            return List.of(reply);
        }
        int[] packed = new int[packedWords + 1];
        packed[0] = PACKED;
        packed[1] = reply.length;
        packed[2] = packedWords;
        Zeros.pack(reply, reply.length, packed, HEAD_WORDS);
        List<int[]> pieces = new ArrayList<>();
        for (int from = 0; from < packedWords; from += SealedReply.MOST_WORDS) {
            pieces.add(Arrays.copyOfRange(packed, from, Math.min(packedWords, from + SealedReply.MOST_WORDS)));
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

    /** Returns the reply, once it has had the last piece. */
    public int[] reply() {
        if (words[0] != PACKED) {
            return words;
        }
        int[] reply = new int[words[1]];
        Zeros.unpack(words, HEAD_WORDS, reply, 0, reply.length);
        return reply;
    }
}
