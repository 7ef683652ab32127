package idem.engine.channels;

import idem.engine.blocks.Blocks;
import idem.engine.futures.Cell;
import idem.engine.futures.FutureName;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.engine.snapshot.Sealed;
import idem.engine.wire.ByteSink;
import idem.engine.wire.ByteSource;
import idem.engine.wire.WordBuffer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Writes queues to one checkpoint. It packs the blocks that no earlier one has sealed, and replaces them by
 * {@link SealedBlocks} if they are long enough.
 *
 * <pre>
 * queue   = (stretch, futures)* | END
 * stretch = SEALED, words, positions, requests, sealed bytes, positions that have been served | PLAIN, words, bytes
 * futures = (true, caller, number)* | false
 * </pre>
 */
final class QueueImage {
    private static final int END = 0;
    private static final int PLAIN = 1;
    private static final int SEALED = 2;

    /** Less is left for the next checkpoint to write again, together with what follows it. */
    private static final int LEAST_SEALED_WORDS = 512;

    /** A reader unpacks this much at a time, or one block if that is more. */
    private static final int MOST_SEALED_WORDS = (32 << 10) - Blocks.ENTRIES;

    private final Blocks blocks;
    private final ImageWriter out;
    private final Consumer<Cell> held;
    private final WordBuffer gathered = new WordBuffer();
    private final ByteSink packed = new ByteSink();

    /** Makes a writer that gives {@code held} each future that a queue mentions. */
    QueueImage(Blocks blocks, ImageWriter out, Consumer<Cell> held) {
        this.blocks = blocks;
        this.out = out;
        this.held = held;
    }

    void write(BlockQueue queue) {
        for (long before = 0, block = queue.head; block != 0; block = blocks.next(before)) {
            before = queue.sealed.isSealed(block) ? writeSealed(queue, block) : writeStretch(queue, before, block);
        }
        out.writeInt(END);
    }

    /** Fills an empty queue. */
    static void read(BlockQueue queue, Function<FutureName, Cell> futures, ImageReader in) {
        for (int kind; (kind = in.readInt()) != END; ) {
            if (kind == SEALED) {
                readSealed(queue, in);
            } else {
                int words = in.readInt();
                int first = queue.extend(words);
                EntryCodec.unpack(new ByteSource(in.readBytes()), queue.blocks.array(queue.tail), first, first + words);
            }
            while (in.readBoolean()) {
                queue.blocks.mention(queue.tail, futures.apply(new FutureName(in.readLong(), in.readLong())));
            }
        }
    }

    private static void readSealed(BlockQueue queue, ImageReader in) {
        long block =
                queue.sealed.add(new SealedBlocks.Part(in.readInt(), in.readInt(), in.readLong(), in.readSealed()));
        queue.link(block, block);
        int served = in.readInt();
        if (served > 0 && queue.load()) {
            queue.removeUpTo(Entry.skip(queue.array(), queue.at, served));
        }
    }

    private long writeSealed(BlockQueue queue, long block) {
        SealedBlocks.Part part = queue.sealed.partOf(block);
        boolean begun = block == queue.head && !queue.sealed.isPacked(block);
        out.writeInt(SEALED);
        out.writeInt(part.words());
        out.writeInt(part.positions());
        out.writeLong(part.requests());
        out.writeSealed(part.packed());
        out.writeInt(begun ? part.positions() - Entry.positionsBetween(queue.array(), queue.at, queue.end) : 0);
        writeFutures(block, blocks.next(block));
        return block;
    }

    /** Writes the unsealed blocks from {@code first} on, or some of them, and returns the block that now ends those. */
    private long writeStretch(BlockQueue queue, long before, long first) {
        long last = gather(queue, first);
        long after = blocks.next(last);
        int[] words = gathered.array();
        int count = gathered.size();
        packed.clear();
        EntryCodec.pack(words, 0, count, packed);
        if (count < LEAST_SEALED_WORDS) {
            out.writeInt(PLAIN);
            out.writeInt(count);
            out.writeBytes(packed.toArray());
            writeFutures(first, after);
            return last;
        }
        long whole = queue.sealed.add(new SealedBlocks.Part(
                count,
                Entry.positionsBetween(words, 0, count),
                Entry.requestsBetween(words, 0, count),
                new Sealed(packed.toArray())));
        for (long block = first, next; block != after; block = next) {
            for (int i = 0; i < blocks.mentionCount(block); i++) {
                blocks.mention(whole, blocks.mentioned(block, i));
            }
            next = blocks.next(block);
            blocks.free(block);
        }
        blocks.setNext(whole, after);
        queue.splice(before, whole);
        return writeSealed(queue, whole);
    }

    /** Copies the entries of one stretch, and returns its last block. */
    private long gather(BlockQueue queue, long first) {
        gathered.clear();
        for (long block = first, next; ; block = next) {
            gathered.append(blocks.array(block), queue.firstUnread(block), queue.endOf(block));
            next = blocks.next(block);
            if (next == 0 || queue.sealed.isSealed(next) || blocks.used(next) > MOST_SEALED_WORDS - gathered.size()) {
                return block;
            }
        }
    }

    private void writeFutures(long first, long after) {
        for (long block = first; block != after; block = blocks.next(block)) {
            for (int i = 0; i < blocks.mentionCount(block); i++) {
                Cell future = blocks.mentioned(block, i);
                held.accept(future);
                out.writeBoolean(true);
                out.writeLong(future.caller());
                out.writeLong(future.number());
            }
        }
        out.writeBoolean(false);
    }
}
