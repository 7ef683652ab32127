package idem.engine.channels;

import idem.engine.blocks.BlockPool;
import idem.engine.ports.SharedBytes;
import idem.engine.wire.ByteSource;
import org.jspecify.annotations.Nullable;

/** Whole entries that wait in a {@link WordQueue}: either words, or a segment that is still as its sender logged it. */
final class Piece {
    private static final byte[] NO_BYTES = {};

    int words;
    int positions;

    @Nullable
    Piece next;

    private int[] array = BlockPool.NONE;
    private @Nullable SharedBytes packed;

    /** Takes the first so many words of an array that nobody else holds. */
    Piece(int[] array, int words, int positions) {
        this.array = array;
        this.words = words;
        this.positions = positions;
    }

    Piece(SharedBytes packed, int words, int positions) {
        this.packed = packed;
        this.words = words;
        this.positions = positions;
    }

    /** Returns the entries as {@link EntryCodec} has packed them, or null once they are words. */
    @Nullable
    SharedBytes packed() {
        return packed;
    }

    /** Returns an array that starts with the words. */
    int[] array(BlockPool buffers) {
        SharedBytes bytes = packed;
        if (bytes != null) {
            array = buffers.take(words);
            EntryCodec.unpack(new ByteSource(bytes.array()).seek(bytes.start()), array, 0, words);
            bytes.release();
            packed = null;
        }
        return array;
    }

    long countRequests() {
        return packed == null
                ? Entry.requestsBetween(array, 0, words)
                : EntryCodec.countRequests(new ByteSource(packed.array()).seek(packed.start()), words);
    }

    /** Adds more entries if there is room for them, and says whether there was. */
    boolean extend(int[] more, int count, int morePositions) {
        if (array.length - words < count) {
            return false;
        }
        System.arraycopy(more, 0, array, words, count);
        words += count;
        positions += morePositions;
        return true;
    }

    /** Lets go of the batch that it came in. */
    void leaveBatch() {
        if (packed != null) {
            packed = SharedBytes.of(packed.copyAfter(NO_BYTES), 0);
        }
    }
}
