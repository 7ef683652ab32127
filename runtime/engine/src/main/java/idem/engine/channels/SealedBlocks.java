package idem.engine.channels;

import static java.util.Objects.requireNonNull;

import idem.engine.blocks.Blocks;
import idem.engine.snapshot.Sealed;
import idem.engine.wire.ByteSource;

/**
 * The blocks of a shard's queues whose entries a checkpoint has packed and sealed. Later checkpoints only name those bytes,
 * so a request that waits through many epochs is stored once.
 *
 * <p>Such a block's {@link Blocks#FORM} numbers its part, from 1. Until it is unpacked it has no words, only its futures, so a
 * long queue is not in memory twice.
 */
final class SealedBlocks {
    private final Blocks blocks;
    private final Slots<Part> parts = new Slots<>();

    /** Whole entries, as {@link EntryCodec} packs them. */
    record Part(int words, int positions, long requests, Sealed packed) {}

    SealedBlocks(Blocks blocks) {
        this.blocks = blocks;
    }

    /** Returns a new block that stands for a part. */
    long add(Part part) {
        long block = blocks.allocate(0);
        blocks.array(block)[(int) block + Blocks.FORM] = 1 + parts.add(part);
        return block;
    }

    boolean isSealed(long block) {
        return formOf(block) != 0;
    }

    /** Says whether a block is sealed, and has yet to be unpacked. */
    boolean isPacked(long block) {
        return blocks.used(block) == 0;
    }

    Part partOf(long block) {
        return requireNonNull(parts.get(formOf(block) - 1));
    }

    /** Replaces a packed block by one with the same header, and its words. That one is still sealed. */
    long unpack(long block) {
        Part part = partOf(block);
        var packed = new ByteSource(part.packed.bytes());
        long unpacked = blocks.grow(block, 0, part.words);
        int first = Blocks.first(unpacked);
        EntryCodec.unpack(packed, blocks.array(unpacked), first, first + part.words);
        blocks.setUsed(unpacked, part.words);
        return unpacked;
    }

    /** Frees a block, whether or not it is sealed. */
    void free(long block) {
        if (isSealed(block)) {
            parts.remove(formOf(block) - 1);
        }
        blocks.free(block);
    }

    private int formOf(long block) {
        return blocks.array(block)[(int) block + Blocks.FORM];
    }
}
