package idem.verifier.outcome;

/**
 * A <em>tape</em> is a result that holds the requests which one wired object served, and its replies, in the order of its history.
 * It is little-endian words, and its values are as {@code docs/receipt.md} has them. Tapes are kept for good, so this never changes.
 *
 * <pre>
 * request   sender | length:15, has a future:1, method:16 | arguments
 * reply     REPLY  | length:15, 0:17                      | value
 * </pre>
 *
 * If the length is {@link #LONG}, the next word has it. A reply answers the latest request that has a future and no reply yet.
 */
public final class TapeFormat {
    public static final int REPLY = -2;
    public static final int HAS_FUTURE = 1 << 16;
    public static final int LENGTH_SHIFT = 17;
    public static final int LONG = 0x7FFF;

    public static final String FOLDER = "idem-audit/";

    private TapeFormat() {}

    /** An object that served nothing has no tape. */
    public static String nameOf(long object) {
        return FOLDER + object;
    }

    public static boolean isTape(String result) {
        return result.startsWith(FOLDER);
    }
}
