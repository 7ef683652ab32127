package idem.engine.skipping;

import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import java.util.Arrays;

/** Writes one {@link Tape}, until that outgrows its object's share of the budget. */
final class TapeRecorder {
    private static final int[] NOTHING = {};

    private final TapeDeck deck;
    private final String object;
    private final Tape tape;
    private final int share;
    private final long pooledBytes;
    private final int[] head = new int[Tape.HEAD_WORDS];

    private long length;
    private int piece;
    private long storedWords;

    /** What follows the pieces that have been stored. */
    private int[] tail = NOTHING;

    private int tailWords;

    TapeRecorder(TapeDeck deck, String object, Tape tape, int share, long pooledBytes) {
        this.deck = deck;
        this.object = object;
        this.tape = tape;
        this.share = share;
        this.pooledBytes = pooledBytes;
    }

    boolean isOn() {
        return length != Tape.DROPPED;
    }

    void add(int sender, int method, int[] words, int from, int to) {
        if (to - from > Tape.MOST_ENTRY_WORDS) {
            drop();
        }
        head[0] = sender;
        head[1] = (to - from) << Tape.METHOD_BITS | method;
        put(head, 0, head.length);
        put(words, from, to);
    }

    void drop() {
        length = Tape.DROPPED;
        tail = NOTHING;
        tailWords = 0;
    }

    /** Stores the last piece, and returns the tape's length, or {@link Tape#DROPPED}. It may be called again. */
    long finish() {
        if (tailWords > 0) {
            deck.store(object, tape, piece, Piece.pack(tail, tailWords));
        }
        return length;
    }

    void write(ImageWriter out) {
        out.writeLong(length);
        out.writeInt(piece);
        out.writeLong(storedWords);
        out.writeInts(tail, 0, tailWords);
    }

    void read(ImageReader in) {
        length = in.readLong();
        piece = in.readInt();
        storedWords = in.readLong();
        tail = in.readInts();
        tailWords = tail.length;
    }

    private void put(int[] words, int from, int to) {
        for (int at = from; at < to && isOn(); ) {
            int full = Tape.wordsOfPiece(piece);
            int count = Math.min(to - at, full - tailWords);
            if (tailWords + count > tail.length) {
                tail = Arrays.copyOf(tail, Math.min(full, Math.max(tailWords + count, 2 * tail.length)));
            }
            System.arraycopy(words, at, tail, tailWords, count);
            at += count;
            tailWords += count;
            length += count;
            if (tailWords == full) {
                storeTail();
            }
        }
    }

    private void storeTail() {
        int[] packed = Piece.pack(tail, tailWords);
        storedWords += packed.length;
        if (deck.affords(packed.length, storedWords, share, pooledBytes)) {
            deck.store(object, tape, piece++, packed);
            tailWords = 0;
        } else {
            drop();
        }
    }
}
