package idem.engine.channels;

import idem.engine.blocks.Blocks;
import idem.engine.channels.PackedBlocks.Saved;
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
 * {@link PackedBlocks} if they are long enough.
 *
 * <pre>
 * queue   = (stretch, futures)* | END | positions left out | the hash before those, if any
 * stretch = SEALED, words, positions, sealed bytes, positions that have been served | PLAIN, words, bytes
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
    private final int leftOut;
    private final ImageWriter out;
    private final Consumer<Cell> held;
    private final WordBuffer gathered = new WordBuffer();
    private final ByteSink packed = new ByteSink();

    /** Makes a writer that cuts queues at the stamp {@code leftOut}, and gives {@code held} each future that a queue mentions. */
    QueueImage(Blocks blocks, int leftOut, ImageWriter out, Consumer<Cell> held) {
        this.blocks = blocks;
        this.leftOut = leftOut;
        this.out = out;
        this.held = held;
    }

    /** Writes a queue that is not empty. */
    void write(Inbox queue) {
        QueueCut cut = QueueCut.of(queue, leftOut);
        for (long before = 0, block = queue.head; block != cut.block(); block = blocks.next(before)) {
            before = queue.packed.sourceOf(block) instanceof Saved saved
                    ? writeSealed(queue, block, saved)
                    : writeStretch(
                            queue,
                            before,
                            queue.packed.isPacked(block) ? queue.unpack(before, block) : block,
                            cut.block());
        }
        if (cut.keptPositions() > 0) {
            gathered.clear();
            Entry.copyFirst(cut.keptPositions(), blocks.array(cut.block()), queue.firstUnread(cut.block()), gathered);
            writePlain(cut.block(), blocks.next(cut.block()));
        }
        // The live shard lets go of any future that its checkpoint does not hold.
        forEachFuture(cut.block(), 0, held);
        out.writeInt(END);
        out.writeLong(queue.received - cut.position());
        if (cut.block() != 0) {
            out.writeLong(cut.hash());
        }
    }

    /** Fills an inbox that has its counters already, and takes them back to where the queue was cut. */
    static void read(Inbox queue, Function<FutureName, Cell> futures, ImageReader in) {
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
        long leftOutPositions = in.readLong();
        if (leftOutPositions > 0) {
            queue.rewind(leftOutPositions, in.readLong());
        }
    }

    private static void readSealed(BlockQueue queue, ImageReader in) {
        long block = queue.packed.add(new Saved(in.readInt(), in.readInt(), in.readSealed()));
        queue.link(block, block);
        int served = in.readInt();
        if (served > 0 && queue.load()) {
            queue.removeUpTo(Entry.skip(queue.array(), queue.at, served));
        }
    }

    private long writeSealed(BlockQueue queue, long block, Saved saved) {
        boolean begun = block == queue.head && !queue.packed.isPacked(block);
        out.writeInt(SEALED);
        out.writeInt(saved.words());
        out.writeInt(saved.positions());
        out.writeSealed(saved.bytes());
        out.writeInt(begun ? saved.positions() - Entry.positionsBetween(queue.array(), queue.at, queue.end) : 0);
        writeFutures(block, blocks.next(block));
        return block;
    }

    /** Writes the unsealed blocks from {@code first} up to {@code limit}, or some of them, and returns the block that now ends those. */
    private long writeStretch(BlockQueue queue, long before, long first, long limit) {
        long last = gather(queue, first, limit);
        long after = blocks.next(last);
        int words = gathered.size();
        if (words < LEAST_SEALED_WORDS) {
            writePlain(first, after);
            return last;
        }
        var saved = new Saved(words, Entry.positionsBetween(gathered.array(), 0, words), new Sealed(packGathered()));
        long whole = queue.packed.add(saved);
        forEachFuture(first, after, future -> blocks.mention(whole, future));
        for (long block = first, next; block != after; block = next) {
            next = blocks.next(block);
            blocks.free(block);
        }
        blocks.setNext(whole, after);
        queue.splice(before, whole);
        return writeSealed(queue, whole, saved);
    }

    /** Copies the entries of one stretch, and returns its last block. */
    private long gather(BlockQueue queue, long first, long limit) {
        gathered.clear();
        for (long block = first; ; block = queue.loadAfter(block)) {
            gathered.append(blocks.array(block), queue.firstUnread(block), queue.endOf(block));
            if (blocks.next(block) == limit || !mayGather(queue, blocks.next(block))) {
                return block;
            }
        }
    }

    private boolean mayGather(BlockQueue queue, long block) {
        int roomWords = MOST_SEALED_WORDS - gathered.size();
        return switch (queue.packed.sourceOf(block)) {
            case null -> blocks.used(block) <= roomWords;
            case PackedBlocks.Segment segment -> segment.words() <= roomWords;
            case Saved _ -> false;
        };
    }

    /** Writes what has been gathered from some blocks. */
    private void writePlain(long first, long after) {
        out.writeInt(PLAIN);
        out.writeInt(gathered.size());
        out.writeBytes(packGathered());
        writeFutures(first, after);
    }

    private byte[] packGathered() {
        packed.clear();
        EntryCodec.pack(gathered.array(), 0, gathered.size(), packed);
        return packed.toArray();
    }

    private void writeFutures(long first, long after) {
        forEachFuture(first, after, future -> {
            held.accept(future);
            out.writeBoolean(true);
            out.writeLong(future.caller());
            out.writeLong(future.number());
        });
        out.writeBoolean(false);
    }

    private void forEachFuture(long first, long after, Consumer<Cell> action) {
        for (long block = first; block != after; block = blocks.next(block)) {
            for (int i = 0; i < blocks.mentionCount(block); i++) {
                action.accept(blocks.mentioned(block, i));
            }
        }
    }
}
