package idem.engine.skipping;

import idem.engine.reuse.SealedReply;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Reads one of the base's tapes an entry at a time, and fetches its pieces ahead. Its {@link #position} is all its state. */
public final class TapeReader {
    /** That fills an answer. */
    private static final int MOST_WORDS_PER_FETCH = 128 << 10;

    private static final int FETCHES_PER_SHORT_TAPE = 4;

    /** A long tape has several fetches under way, since its reader may be the run's critical path. There may be thousands of short ones. */
    private static final int MOST_AHEAD_WORDS = 1 << 20;

    private static final int PARTS_OF_LONG_TAPE = 64;

    private final TapeDeck deck;
    private final String object;
    private final Tape tape;
    private final long length;
    private final Runnable onArrival;

    private long wordsPerFetch;
    private long aheadWords;
    private long position;
    private int[] words = {};
    private int at;
    private int end;

    /** The pieces that have come, and are not yet among the words, by their numbers. */
    private final Map<Integer, SealedReply> arrived = new HashMap<>();

    private int nextPiece;

    /** After a restore, that piece has so many words before the position. */
    private int passed;

    private int unaskedPiece;

    /** Where that piece starts. */
    private long asked;

    /** Takes what to do, as the shard's thread, when more has come. */
    public TapeReader(TapeDeck deck, String object, Tape tape, long length, Runnable onArrival) {
        this.deck = deck;
        this.object = object;
        this.tape = tape;
        this.length = length;
        this.onArrival = onArrival;
        deck.addReader();
    }

    public long position() {
        return position;
    }

    /** Nothing may have been read. */
    public void seek(long to) {
        position = to;
        while (asked + Tape.wordsOfPiece(unaskedPiece) <= to) {
            asked += Tape.wordsOfPiece(unaskedPiece++);
        }
        nextPiece = unaskedPiece;
        passed = (int) (to - asked);
    }

    public boolean isAtEnd() {
        return position == length;
    }

    /** Says whether the next entry has come. If not, and there is one, that is being seen to. */
    public boolean hasEntry() {
        return !isAtEnd() && hasEntryAfter(0);
    }

    /** Returns the next entry's sender as the base had it, or one of the codes in {@link Tape}. */
    public int sender() {
        return Tape.senderOf(words[at]);
    }

    public int method() {
        return words[at] & (Tape.SHORTENED - 1);
    }

    /** Returns an array that has the next entry's words from {@link #from} up to {@link #to}, until any reader is next asked for one. They must not be digested. */
    public int[] array() {
        return isShortened() ? deck.unpack(words, at + Tape.HEAD_WORDS + 1, after(at), to()) : words;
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
        if (isAtEnd()) {
            words = new int[0];
            at = 0;
            end = 0;
        } else {
            fetchUpTo(position + aheadWords);
        }
    }

    /** As {@link #hasEntry}, for all the entries up to so many requests and replies, or else up to the tape's end. */
    boolean hasRequestsOrReplies(int count) {
        for (int offset = 0, left = count; left > 0 && position + offset < length; offset = after(at + offset) - at) {
            if (!hasEntryAfter(offset)) {
                return false;
            }
            left -= isResult(Tape.senderOf(words[at + offset])) ? 0 : 1;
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

    /** Says whether the entry that starts so many words after the position has come. It may move the words. */
    private boolean hasEntryAfter(int offset) {
        while (at + offset + Tape.HEAD_WORDS > end || after(at + offset) > end) {
            SealedReply piece = arrived.remove(nextPiece);
            if (piece == null) {
                reviewPace();
                fetchUpTo(position + (end - at) + 1 + aheadWords);
                return false;
            }
            append(piece);
        }
        return true;
    }

    /** What is ahead may lie beside a whole fetch. */
    private void reviewPace() {
        long mostWords = deck.wordsPerReader() / 2;
        wordsPerFetch = Math.min(Math.min(MOST_WORDS_PER_FETCH, mostWords), length / FETCHES_PER_SHORT_TAPE);
        aheadWords =
                Math.max(wordsPerFetch, Math.min(length / PARTS_OF_LONG_TAPE, Math.min(MOST_AHEAD_WORDS, mostWords)));
    }

    private void append(SealedReply piece) {
        int count = piece.wordCount();
        if (end + count > words.length) {
            int[] larger = end - at + count > words.length ? new int[2 * (end - at) + count] : words;
            System.arraycopy(words, at, larger, 0, end - at);
            words = larger;
            end -= at;
            at = 0;
        }
        piece.copyWords(words, end);
        end += count;
        at += passed;
        passed = 0;
        nextPiece++;
    }

    private void fetchUpTo(long wanted) {
        while (asked < Math.min(wanted, length)) {
            int first = unaskedPiece;
            long enough = Math.min(length, asked + wordsPerFetch);
            do {
                asked += Tape.wordsOfPiece(unaskedPiece++);
            } while (asked < enough);
            fetch(first, unaskedPiece);
        }
    }

    private void fetch(int first, int after) {
        deck.fetch(object, tape, first, after - first, pieces -> {
            int next = first;
            for (SealedReply piece : pieces) {
                arrived.put(next++, piece);
            }
            if (next < after) {
                fetch(next, after);
            }
            onArrival.run();
        });
    }
}
