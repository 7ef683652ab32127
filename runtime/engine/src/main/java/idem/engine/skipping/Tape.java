package idem.engine.skipping;

/**
 * One of an object's tapes. A tape is words, and its values are as {@code docs/receipt.md} has them.
 *
 * <pre>
 * entry       the sender's id, or what else happened:20, shortened:1, method:11 | length | words
 * shortened   their count | the words, as {@link idem.engine.reuse.Zeros} packs them; or among {@link #DIGESTS}, their SHA-256
 * </pre>
 *
 * It is stored in <em>pieces</em> whose bounds follow from their numbers, so that every replay stores the same ones. They grow, since a
 * checkpoint holds what is left over.
 */
public enum Tape {
    /** All that is folded into its history, in order. */
    HISTORY,

    /** Only what it publishes and appends. */
    RESULTS,

    /** Only the requests, and of long ones only their {@link Digests}. It can feed nothing, but is enough for a {@link Probe}. */
    DIGESTS;

    /** These are also what a history has for them. The wiring's id is -1. */
    public static final int REPLY = -2;

    public static final int PUBLICATION = -3;
    public static final int APPENDING = -5;

    static final int HEAD_WORDS = 2;
    static final int METHOD_BITS = 11;
    static final int MOST_ENTRY_WORDS = 1 << 21;
    static final int SHORTENED = 1 << METHOD_BITS;

    /** The length of a tape that was given up. */
    static final long DROPPED = -1;

    private static final int FIRST_PIECE_WORDS = 1 << 10;
    private static final int PIECES_PER_DOUBLING = 16;
    private static final int DOUBLINGS = 6;

    static int headOf(int sender, int method, boolean isShortened) {
        return sender << (METHOD_BITS + 1) | (isShortened ? SHORTENED : 0) | method;
    }

    static int senderOf(int head) {
        return head >> (METHOD_BITS + 1);
    }

    /** Only the last piece of a tape is shorter. */
    static int wordsOfPiece(int piece) {
        return FIRST_PIECE_WORDS << Math.min(piece / PIECES_PER_DOUBLING, DOUBLINGS);
    }
}
