package idem.engine.channels;

import idem.engine.calls.Protocol;
import idem.engine.calls.Words;

/**
 * The layout of one entry in a stream. A <em>run</em> holds any number of flat requests of one method, and any other entry
 * one item.
 *
 * <pre>
 * 0 | length:15 | code:16     if the length is LONG, the next word has it; then that many words:
 *   a method's number   the arguments, then the number of its future if it has one
 *   MARK                the key
 *   CLOSE
 *   SPAWN               the child's interface, constructor and name, then the argument
 *   REPLY               the future's number, the value, the names of the futures in it, and how many those are
 *
 * 1 | carries a future:1 | stride:14 | method:16     the next word has the length; then that many words:
 *                       the future's brief name if it carries one, then the payload: stride words for each request
 * </pre>
 *
 * Where a run ends depends on timing. So a <em>position</em> in a stream counts only the payload of runs, and all the words
 * of other entries.
 */
public final class Entry {
    public static final int REPLY = 0xFFFB;
    public static final int SPAWN = 0xFFFC;
    public static final int CLOSE = 0xFFFD;
    public static final int MARK = 0xFFFE;

    static final int LONG = 0x7FFF;
    static final int NAME_WORDS = 4;
    static final int MARK_WORDS = 3;
    static final int MARK_HEADER = header(MARK, MARK_WORDS - 1);

    private static final int RUN = 1 << 31;
    private static final int CARRIES_FUTURE = 1 << 30;

    private Entry() {}

    static int code(int header) {
        return header & 0xFFFF;
    }

    /** Returns where the contents of the entry at {@code at} start. */
    static int start(int[] words, int at) {
        return hasLengthWord(words[at]) ? at + 2 : at + 1;
    }

    /** Returns where the entry at {@code at} ends. */
    static int end(int[] words, int at) {
        int header = words[at];
        return hasLengthWord(header) ? at + 2 + words[at + 1] : at + 1 + (header >>> 16);
    }

    /** Returns where the first request's arguments start, less any future that a run carries. */
    static int payload(int[] words, int at) {
        return isRun(words[at]) ? at + framing(words[at]) : start(words, at);
    }

    static boolean hasLengthWord(int header) {
        return header >>> 16 >= LONG;
    }

    /** Returns the header of an entry that is not a run. */
    static int header(int code, int length) {
        return length << 16 | code;
    }

    static void setMark(int[] words, int at, long key) {
        words[at] = MARK_HEADER;
        Words.setLong(words, at + 1, key);
    }

    static int runHeader(int method, int stride, boolean carriesFuture) {
        return RUN | (carriesFuture ? CARRIES_FUTURE : 0) | stride << 16 | method;
    }

    static boolean isRun(int header) {
        return header < 0;
    }

    static boolean carriesFuture(int runHeader) {
        return (runHeader & CARRIES_FUTURE) != 0;
    }

    static int stride(int runHeader) {
        return runHeader >>> 16 & 0x3FFF;
    }

    /** Counts the words of an entry that take no position. */
    static int framing(int header) {
        return !isRun(header) ? 0 : carriesFuture(header) ? 4 : 2;
    }

    /** Returns the key of the first request, or of the mark, at {@code at}. A close comes after every key. */
    static long firstKey(int[] words, int at, Protocol protocol) {
        int code = code(words[at]);
        return code == CLOSE
                ? Long.MAX_VALUE
                : keyAt(words, payload(words, at), code == MARK || protocol.longKey(code));
    }

    static long keyAt(int[] words, int request, boolean longKey) {
        return longKey ? Words.getLong(words, request) : words[request];
    }

    /** Says whether the entry at {@code other} is a run of the same method and future as the run at {@code run}. */
    static boolean areOneRun(int[] words, int run, int[] others, int other) {
        return words[run] == others[other]
                && (!carriesFuture(words[run])
                        || (words[run + 2] == others[other + 2] && words[run + 3] == others[other + 3]));
    }

    /** Counts the requests in the entry at {@code at}. */
    static int requests(int[] words, int at) {
        return requestsIn(words[at], end(words, at) - at);
    }

    /** Counts the requests in an entry of so many words in all. */
    static int requestsIn(int header, int length) {
        if (isRun(header)) {
            return (length - framing(header)) / stride(header);
        }
        return code(header) < REPLY ? 1 : 0;
    }

    /** Counts the positions that the entries between two indexes take. */
    static int positionsBetween(int[] words, int from, int to) {
        int count = to - from;
        for (int entry = from; entry < to; entry = end(words, entry)) {
            count -= framing(words[entry]);
        }
        return count;
    }

    /** Counts the requests in the entries between two indexes. */
    static long requestsBetween(int[] words, int from, int to) {
        long count = 0;
        for (int entry = from; entry < to; entry = end(words, entry)) {
            count += requests(words, entry);
        }
        return count;
    }

    /**
     * Drops so many {@code positions} from the entry at {@code at} and those after it, and returns where the rest starts. A
     * run that is cut has its header moved up to what is left of it.
     */
    static int skip(int[] words, int at, int positions) {
        int entry = at;
        for (int left = positions; left > 0; ) {
            int header = words[entry];
            int end = end(words, entry);
            int held = end - entry - framing(header);
            if (held > left) {
                int length = words[entry + 1] - left;
                if (carriesFuture(header)) {
                    words[entry + left + 3] = words[entry + 3];
                    words[entry + left + 2] = words[entry + 2];
                }
                words[entry + left + 1] = length;
                words[entry + left] = header;
                return entry + left;
            }
            left -= held;
            entry = end;
        }
        return entry;
    }
}
