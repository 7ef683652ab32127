package idem.engine.skipping;

import idem.engine.reuse.Zeros;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import java.util.Arrays;

/** Writes one {@link Tape}, until that outgrows its share of the budget, or its host has no room for its tail. */
final class TapeRecorder {
    private static final int[] NOTHING = {};
    private static final int LEAST_PACKED_WORDS = 32;
    private static final int LEAST_GRANT_WORDS = 32;
    private static final int WORDS_SAMPLED = 16;

    /** Hashing a word costs about so many times less than storing it. */
    private static final int HASHED_PER_STORED = 8;

    /** A crowd of short tapes must leave the long ones room to grow. */
    private static final double PART_FOR_FIRST_PIECES = 0.75;

    private final TapeDeck deck;
    private final String object;
    private final Tape tape;
    private final int share;
    private final boolean isValuable;
    private final Taping taping;

    private long length;
    private int piece;

    /** What it has cost, in stored words. Those in the tail count too, since they take memory. */
    private long spentWords;

    private long grantedWords;

    /** What follows the pieces that have been stored. */
    private int[] tail = NOTHING;

    private int tailWords;

    TapeRecorder(TapeDeck deck, int id, String object, Tape tape, Taping taping) {
        this.deck = deck;
        this.object = object;
        this.tape = tape;
        this.taping = taping;
        share = taping.shares().of(id, tape);
        isValuable = tape != Tape.HISTORY || !taping.shares().digests(id);
        length = share < 0 ? Tape.DROPPED : 0;
    }

    boolean isOn() {
        return length != Tape.DROPPED;
    }

    void add(int sender, int method, int[] words, int from, int to) {
        int count = to - from;
        if (!isOn() || count > Tape.MOST_ENTRY_WORDS) {
            drop();
        } else if (tape == Tape.DIGESTS && count >= Digests.LEAST_DIGESTED_WORDS) {
            int[] digest = deck.digests().known(words, from, to);
            if (digest == null) {
                spentWords += count / HASHED_PER_STORED;
                digest = deck.digests().of(words, from, to);
            }
            write(Tape.headOf(sender, method, true), digest, 0, digest.length);
        } else if (count < LEAST_PACKED_WORDS || !addPacked(Tape.headOf(sender, method, true), words, from, to)) {
            write(Tape.headOf(sender, method, false), words, from, to);
        }
    }

    boolean holdsMemory() {
        return tail.length > 0;
    }

    void drop() {
        deck.release(tail.length);
        length = Tape.DROPPED;
        tail = NOTHING;
        tailWords = 0;
    }

    /** Stores the last piece, and returns the tape's length, or {@link Tape#DROPPED}. It may be called again. */
    long finish() {
        if (tailWords > 0) {
            deck.store(object, tape, piece, tail, tailWords);
        }
        return length;
    }

    void write(ImageWriter out) {
        out.writeLong(length);
        if (isOn()) {
            out.writeInt(piece);
            out.writeLong(spentWords);
            out.writeLong(grantedWords);
            out.writeInts(tail, 0, tailWords);
        }
    }

    void read(ImageReader in) {
        length = in.readLong();
        if (isOn()) {
            piece = in.readInt();
            spentWords = in.readLong();
            grantedWords = in.readLong();
            int[] words = in.readInts();
            if (reserves(words.length)) {
                tail = words;
                tailWords = words.length;
            }
        }
    }

    /** Says whether that saved a quarter. */
    private boolean addPacked(int head, int[] words, int from, int to) {
        if (!seemsSparse(words, from, to)) {
            return false;
        }
        int limit = (to - from) / 4 * 3;
        int[] packed = deck.scratch(limit);
        packed[0] = to - from;
        int end = Zeros.pack(words, from, to, packed, 1, limit);
        if (end >= 0) {
            write(head, packed, 0, end);
        }
        return end >= 0;
    }

    /** The step is odd, since the zeros may be the high halves of longs. */
    private static boolean seemsSparse(int[] words, int from, int to) {
        int zeros = 0;
        for (int at = from, step = ((to - from) / WORDS_SAMPLED) | 1; at < to; at += step) {
            zeros += words[at] == 0 ? 1 : 0;
        }
        return zeros >= WORDS_SAMPLED / 4;
    }

    private void write(int head, int[] words, int from, int to) {
        spentWords += Tape.HEAD_WORDS + to - from;
        if (spentWords > grantedWords) {
            long more =
                    spentWords - grantedWords + Math.clamp(spentWords / 4, LEAST_GRANT_WORDS, Tape.wordsOfPiece(piece));
            grantedWords += more;
            if (!deck.affords(more, grantedWords, share, isValuable, taping)) {
                drop();
                return;
            }
        }
        length += Tape.HEAD_WORDS + to - from;
        put(head);
        put(to - from);
        for (int at = from; at < to && makesRoom(to - at); ) {
            int count = Math.min(to - at, tail.length - tailWords);
            System.arraycopy(words, at, tail, tailWords, count);
            at += count;
            added(count);
        }
    }

    private void put(int word) {
        if (makesRoom(1)) {
            tail[tailWords] = word;
            added(1);
        }
    }

    /** Says whether the tail can take another word. If not, the tape has been dropped. */
    private boolean makesRoom(int wanted) {
        if (tailWords < tail.length) {
            return true;
        }
        int words = Math.min(Tape.wordsOfPiece(piece), Math.max(tailWords + wanted, 2 * tailWords));
        if (isOn() && reserves(words - tail.length)) {
            tail = Arrays.copyOf(tail, words);
        }
        return isOn();
    }

    /** It drops the tape if it can't. */
    private boolean reserves(int words) {
        if (words > 0 && !deck.reserves(words, piece == 0 ? PART_FOR_FIRST_PIECES : 1)) {
            drop();
        }
        return isOn();
    }

    private void added(int words) {
        tailWords += words;
        if (tailWords == Tape.wordsOfPiece(piece)) {
            deck.store(object, tape, piece++, tail, tailWords);
            tailWords = 0;
        }
    }
}
