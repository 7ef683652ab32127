package idem.engine.channels;

import idem.engine.blocks.Blocks;
import idem.engine.futures.Cell;
import idem.engine.futures.CellWriter;
import idem.engine.futures.FutureName;
import idem.engine.wire.ByteWriter;
import idem.engine.wire.WordBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lays out one batch at the end of a link's log, for {@link BatchReceiver} to read.
 *
 * <pre>
 * where the segments end:4 | segment* | chain | padding to a word | futures, as CellWriter writes them | note*
 *
 * segment = sender, receiver, age and REQUESTS or REPLIES, start, positions, hash at start:8, hash at end:8,
 *           count, indexes of its futures, count of words, length:4, the words as EntryCodec packs them
 *         | sender, receiver, age and LONE_MARK, start, hash at start:8, key
 * </pre>
 *
 * A segment's numbers take as few bytes as they can, unless a size is given. {@link BatchAssembler} has the notes. The
 * chain is for the trace alone: a count, and that many bytes. A batch with neither futures nor notes ends after the padding.
 * An age is given as its difference from the one before, which mostly fits in the byte of the kind.
 */
final class BatchWriter {
    static final int REQUESTS = 0;
    static final int REPLIES = 1;
    static final int LONE_MARK = 2;
    static final int KIND_BITS = 2;
    static final int KIND_MASK = (1 << KIND_BITS) - 1;

    private final ByteWriter out;
    private final boolean packed;
    private @Nullable CellWriter cells;
    private long lastAge;

    /** Starts a batch, whose words are {@code packed} if bytes are dear on its way. */
    BatchWriter(ByteWriter out, boolean packed) {
        this.out = out;
        this.packed = packed;
        out.putInt(0);
    }

    int sizeBytes() {
        return out.size();
    }

    /** Adds a future with no request around it. */
    void add(Cell gift) {
        cells().addWanted(gift);
    }

    /** Adds one of an outbox's blocks as a segment, and moves the outbox past it. */
    void add(Outbox outbox, long block) {
        Blocks blocks = outbox.blocks;
        int[] words = blocks.array(block);
        int from = Blocks.first(block);
        int to = from + blocks.used(block);
        int positions = Entry.positionsBetween(words, from, to);
        out.putSigned(outbox.sender);
        out.putSigned(outbox.receiver());
        putAgeAndKind(outbox, outbox.replies ? REPLIES : REQUESTS);
        out.putUnsigned(outbox.position);
        out.putUnsigned(positions);
        out.putLong(outbox.hash);
        outbox.hash += StreamHash.of(words, from, positions, outbox.position);
        outbox.position += positions;
        out.putLong(outbox.hash);
        int mentions = blocks.mentionCount(block);
        out.putUnsigned(mentions);
        for (int i = 0; i < mentions; i++) {
            out.putUnsigned(cells().add(blocks.mentioned(block, i)));
        }
        out.putUnsigned(to - from);
        int lengthAt = out.size();
        out.putInt(0);
        if (packed) {
            EntryCodec.pack(words, from, to, out);
        } else {
            EntryCodec.copy(words, from, to, out);
        }
        out.setInt(lengthAt, out.size() - lengthAt - Integer.BYTES);
    }

    /** Adds an outbox's lone mark, and moves the outbox past it. */
    void addLoneMark(Outbox outbox) {
        long start = outbox.position;
        long key = outbox.takeLoneMark();
        out.putSigned(outbox.sender);
        out.putSigned(outbox.receiver());
        putAgeAndKind(outbox, LONE_MARK);
        out.putUnsigned(start);
        out.putLong(outbox.hash);
        out.putSigned(key);
        outbox.hash += StreamHash.ofMark(key, start);
    }

    /** Writes the rest, and returns the futures that the batch mentions without their values. */
    List<FutureName> end(byte[] chain, WordBuffer notes, WordBuffer futures) {
        out.setInt(0, out.size());
        out.putBytes(chain);
        out.padToWord();
        if (cells == null && notes.size() == 0) {
            return List.of();
        }

        futures.clear();
        List<FutureName> unresolved = cells().writeTo(futures);
        out.putWords(futures.array(), 0, futures.size());
        out.putWords(notes.array(), 0, notes.size());
        return List.copyOf(unresolved);
    }

    private void putAgeAndKind(Outbox outbox, int kind) {
        out.putSigned(((outbox.age - lastAge) << KIND_BITS) | kind);
        lastAge = outbox.age;
    }

    private CellWriter cells() {
        if (cells == null) {
            cells = CellWriter.forMessage();
        }
        return cells;
    }
}
