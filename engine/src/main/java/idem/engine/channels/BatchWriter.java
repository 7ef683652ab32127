package idem.engine.channels;

import idem.engine.futures.Cell;
import idem.engine.futures.CellWriter;
import idem.engine.futures.FutureName;
import idem.engine.links.Batch;
import idem.engine.links.Header;
import idem.engine.wire.ByteSink;
import idem.engine.wire.WordBuffer;
import java.util.List;

/**
 * Lays out one batch after another, for {@link Arrivals} to read. Each thread has one.
 *
 * <pre>
 * link header | where the segments end | chain | segment* | padding to a word | futures, as CellWriter writes them | note*
 *
 * segment = sender, receiver, whether replies, start, positions, hash at start:8, hash at end:8,
 *           count, indexes of its futures, count of words, length:4, the words as EntryCodec packs them
 * </pre>
 *
 * A segment's numbers take as few bytes as they can, unless a size is given. {@link Dispatch} has the notes. The
 * chain is for the trace alone: a count, and that many bytes.
 */
final class BatchWriter {
    static final int SEGMENTS_END = Header.WORDS * Integer.BYTES;

    private static final int KEPT_BYTES = 4 << 20;
    private static final int[] BLANK_HEADER = new int[Header.WORDS + 1];

    private final WordBuffer futures = new WordBuffer();
    private ByteSink out = new ByteSink();
    private final CellWriter cells = CellWriter.forMessage();

    void begin(byte[] chain) {
        // The last batch may have been left half done, by a shard that ran out of memory.
        cells.clear();
        out.clear();
        out.putWords(BLANK_HEADER, 0, BLANK_HEADER.length);
        out.putBytes(chain);
    }

    int sizeBytes() {
        return out.size();
    }

    /** Adds a future with no request around it. */
    void add(Cell gift) {
        var _ = cells.add(gift);
    }

    /** Adds an outbox's words, which are worth packing only if they leave the node. */
    void add(Outbox outbox, boolean packed) {
        outbox.closeRun();
        out.putSigned(outbox.channel.sender());
        out.putSigned(outbox.channel.receiver());
        out.putUnsigned(outbox.channel.replies() ? 1 : 0);
        out.putUnsigned(outbox.position);
        out.putUnsigned(outbox.positions());
        out.putLong(outbox.hash);
        outbox.hash += StreamHash.of(outbox.array(), outbox.positions(), outbox.position);
        out.putLong(outbox.hash);
        out.putUnsigned(outbox.mentions());
        for (int i = 0; i < outbox.mentions(); i++) {
            out.putUnsigned(cells.add(outbox.mentioned(i)));
        }
        out.putUnsigned(outbox.size());
        int lengthAt = out.size();
        out.putInt(0);
        if (packed) {
            EntryCodec.pack(outbox.array(), outbox.size(), out);
        } else {
            EntryCodec.copy(outbox.array(), 0, outbox.size(), out);
        }
        out.setInt(lengthAt, out.size() - lengthAt - Integer.BYTES);
    }

    Batch end(WordBuffer notes) {
        out.setInt(SEGMENTS_END, out.size());
        out.padToWord();
        futures.clear();
        List<FutureName> unsettled = cells.writeTo(futures);
        cells.clear();
        out.putWords(futures.array(), 0, futures.size());
        out.putWords(notes.array(), 0, notes.size());
        var batch = new Batch(out.toArray(), List.copyOf(unsettled));
        if (out.capacity() > KEPT_BYTES) {
            out = new ByteSink();
        }
        return batch;
    }
}
