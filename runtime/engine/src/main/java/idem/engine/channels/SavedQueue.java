package idem.engine.channels;

import idem.engine.ports.SharedBytes;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.engine.snapshot.Sealed;
import idem.engine.wire.ByteSink;
import idem.engine.wire.ByteSource;
import idem.engine.wire.WordBuffer;
import java.util.ArrayDeque;

/**
 * An inbox's queue as checkpoints hold it. Each packs only what has come since the last, and seals that as a block, which
 * later images name but don't store again. So a request that waits through many epochs is written once.
 *
 * <pre>
 * count of blocks | where the first starts, if any | (positions, count of words, sealed bytes)* | count of words, bytes
 * </pre>
 *
 * The first block may start with requests that have been served since.
 */
final class SavedQueue {
    /** Less is left for the next checkpoint to write again, together with what follows it. */
    private static final int LEAST_BLOCK_BYTES = 2 << 10;

    /** The queue reads so large a block itself, rather than keep the same requests a second time. */
    private static final int LEAST_SHARED_BYTES = 16 << 10;

    private final ArrayDeque<Block> blocks = new ArrayDeque<>(3);

    /** Some whole entries, from position {@code from} up to {@code to}. */
    private record Block(long from, long to, int words, Sealed packed) {}

    void dropServed(long consumed) {
        while (!blocks.isEmpty() && blocks.getFirst().to <= consumed) {
            blocks.removeFirst();
        }
    }

    /** Writes an inbox's queue, with the help of two scratch buffers. */
    static void write(Inbox inbox, WordBuffer scratch, ByteSink packed, ImageWriter out) {
        SavedQueue saved = inbox.saved == null ? new SavedQueue() : inbox.saved;
        ArrayDeque<Block> blocks = saved.blocks;
        saved.dropServed(inbox.consumed);
        long from = blocks.isEmpty() ? inbox.consumed : blocks.getLast().to;
        packed.clear();
        int words = inbox.packAfter(from - inbox.consumed, scratch, packed);
        if (packed.size() >= LEAST_BLOCK_BYTES) {
            byte[] bytes = packed.toArray();
            blocks.addLast(new Block(from, inbox.received, words, new Sealed(bytes)));
            if (bytes.length >= LEAST_SHARED_BYTES) {
                inbox.replaceLast(new Piece(SharedBytes.of(bytes, 0), words, (int) (inbox.received - from)));
            }
            words = 0;
            packed.clear();
        }
        inbox.saved = blocks.isEmpty() ? null : saved;

        out.writeInt(blocks.size());
        if (!blocks.isEmpty()) {
            out.writeLong(blocks.getFirst().from);
        }
        for (Block block : blocks) {
            out.writeLong(block.to - block.from);
            out.writeInt(block.words);
            out.writeSealed(block.packed);
        }
        out.writeInt(words);
        out.writeBytes(packed.toArray());
    }

    /** Fills an inbox that has its positions already. */
    static void read(Inbox inbox, ImageReader in) {
        var saved = new SavedQueue();
        int count = in.readInt();
        long start = count == 0 ? inbox.consumed : in.readLong();
        int words = 0;
        for (long from = start; count > 0; count--) {
            var block = new Block(from, from + in.readLong(), in.readInt(), in.readSealed());
            saved.blocks.addLast(block);
            words = Math.addExact(words, block.words);
            from = block.to;
        }
        int[] queue = new int[Math.addExact(words, in.readInt())];
        int end = 0;
        for (Block block : saved.blocks) {
            EntryCodec.unpack(new ByteSource(block.packed.bytes()), queue, end, end + block.words);
            end += block.words;
        }
        EntryCodec.unpack(new ByteSource(in.readBytes()), queue, end, queue.length);
        inbox.restore(queue, Math.toIntExact(inbox.consumed - start));
        inbox.saved = saved.blocks.isEmpty() ? null : saved;
    }
}
