package idem.engine.skipping;

import idem.engine.reuse.Zeros;
import java.util.Arrays;
import java.util.List;

/** Reads one of the base's tapes an entry at a time, and fetches its pieces ahead. Its {@link #position} is all its state. */
public final class TapeReader {
    /** A long tape is read in answers that are about full. There may be thousands of short ones at once. */
    private static final int MOST_AHEAD_WORDS = 128 << 10;

    private static final int FETCHES_PER_TAPE = 4;

    private final TapeDeck deck;
    private final String object;
    private final Tape tape;
    private final long length;
    private final Runnable onArrival;

    private long position;
    private int[] words = {};
    private int[] unpacked = {};
    private boolean isUnpacked;
    private int at;
    private int end;

    private int nextPiece;

    /** Where that piece starts. After a restore, it is before the position. */
    private long fetched;

    private boolean isFetching;

    /** Takes what to do, as the shard's thread, when more has come. */
    public TapeReader(TapeDeck deck, String object, Tape tape, long length, Runnable onArrival) {
        this.deck = deck;
        this.object = object;
        this.tape = tape;
        this.length = length;
        this.onArrival = onArrival;
    }

    public long position() {
        return position;
    }

    /** Nothing may have been read. */
    public void seek(long to) {
        position = to;
        while (fetched + Tape.wordsOfPiece(nextPiece) <= to) {
            fetched += Tape.wordsOfPiece(nextPiece++);
        }
    }

    public boolean isAtEnd() {
        return position == length;
    }

    /** Says whether the next entry has come. If not, and there is one, that is being seen to. */
    public boolean hasEntry() {
        return endOfEntry(at) >= 0;
    }

    /** Returns the next entry's sender as the base had it, or one of the codes in {@link Tape}. */
    public int sender() {
        return Tape.senderOf(words[at]);
    }

    public int method() {
        return words[at] & (Tape.SHORTENED - 1);
    }

    /** Returns the array that has the next entry's words, from {@link #from} up to {@link #to}. They must not be digested. */
    public int[] array() {
        if (!isShortened()) {
            return words;
        } else if (!isUnpacked) {
            if (unpacked.length < to()) {
                unpacked = new int[to()];
            } else {
                Arrays.fill(unpacked, 0, to(), 0);
            }
            Zeros.unpack(words, at + Tape.HEAD_WORDS + 1, after(at), unpacked);
            isUnpacked = true;
        }
        return unpacked;
    }

    public int from() {
        return isShortened() ? 0 : at + Tape.HEAD_WORDS;
    }

    public int to() {
        return isShortened() ? words[at + Tape.HEAD_WORDS] : after(at);
    }

    /** Says whether the next entry has these words, or their digest. */
    boolean has(int[] others, int from, int to) {
        return (tape == Tape.DIGESTS && isShortened())
                ? Arrays.equals(
                        words, at + Tape.HEAD_WORDS, after(at), deck.digests().of(others, from, to), 0, Digests.WORDS)
                : Arrays.equals(array(), from(), to(), others, from, to);
    }

    public boolean isAtResult() {
        return isResult(sender());
    }

    public void advance() {
        position += after(at) - at;
        at = after(at);
        isUnpacked = false;
        if (isAtEnd()) {
            words = new int[0];
            unpacked = words;
            at = 0;
            end = 0;
        } else if (end - at < aheadWords()) {
            fetch();
        }
    }

    /** As {@link #hasEntry}, for all the entries up to so many requests and replies, or else up to the tape's end. */
    boolean hasRequestsOrReplies(int count) {
        for (int next = at, left = count; left > 0 && position + (next - at) < length; ) {
            int after = endOfEntry(next);
            if (after < 0) {
                return false;
            }
            left -= isResult(Tape.senderOf(words[next])) ? 0 : 1;
            next = after;
        }
        return true;
    }

    private static boolean isResult(int sender) {
        return sender == Tape.PUBLICATION || sender == Tape.APPENDING;
    }

    private boolean isShortened() {
        return (words[at] & Tape.SHORTENED) != 0;
    }

    private int after(int entry) {
        return entry + Tape.HEAD_WORDS + words[entry + 1];
    }

    private int endOfEntry(int start) {
        if (start + Tape.HEAD_WORDS <= end && after(start) <= end) {
            return after(start);
        }
        fetch();
        return -1;
    }

    private int aheadWords() {
        return (int) Math.min(MOST_AHEAD_WORDS, length / FETCHES_PER_TAPE);
    }

    private void fetch() {
        if (isFetching || isAtEnd() || fetched >= length) {
            return;
        }
        int count = 0;
        for (long asked = 0; asked <= aheadWords() && fetched + asked < length; count++) {
            asked += Tape.wordsOfPiece(nextPiece + count);
        }
        isFetching = true;
        deck.fetch(object, tape, nextPiece, count, this::take);
    }

    private void take(List<int[]> pieces) {
        isFetching = false;
        int more = pieces.stream().mapToInt(piece -> piece.length).sum();
        if (end + more > words.length) {
            int[] larger = end - at + more > words.length ? new int[2 * (end - at) + more] : words;
            System.arraycopy(words, at, larger, 0, end - at);
            words = larger;
            end -= at;
            at = 0;
        }
        for (int[] piece : pieces) {
            System.arraycopy(piece, 0, words, end, piece.length);
            at += (int) Math.max(0, position - fetched);
            end += piece.length;
            fetched += piece.length;
            nextPiece++;
        }
        onArrival.run();
    }
}
