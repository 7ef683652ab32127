package idem.engine.channels;

/**
 * The layout of one entry in a stream.
 *
 * <pre>
 * length &lt;&lt; 16 | code    if the length is LONG, the next word has it; then that many words:
 *   a method's number   the arguments, then the number of its future if it has one
 *   MARK                the key
 *   CLOSE
 *   SPAWN               the child's interface, constructor and name, then the argument
 *   REPLY               the future's number, the value, the names of the futures in it, and how many those are
 * </pre>
 */
public final class Entry {
    public static final int REPLY = 0xFFFB;
    public static final int SPAWN = 0xFFFC;
    public static final int CLOSE = 0xFFFD;
    public static final int MARK = 0xFFFE;

    static final int LONG = 0xFFFF;
    static final int NAME_WORDS = 4;

    private Entry() {}

    static int code(int header) {
        return header & 0xFFFF;
    }

    /** Returns where the contents of the entry at {@code at} start. */
    static int start(int[] words, int at) {
        return words[at] >>> 16 == LONG ? at + 2 : at + 1;
    }

    /** Returns where the entry at {@code at} ends. */
    static int end(int[] words, int at) {
        int length = words[at] >>> 16;
        return length == LONG ? at + 2 + words[at + 1] : at + 1 + length;
    }
}
