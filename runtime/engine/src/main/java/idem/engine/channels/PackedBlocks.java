package idem.engine.channels;

import static java.util.Objects.requireNonNull;

import idem.engine.blocks.Blocks;
import idem.engine.ports.SharedBytes;
import idem.engine.snapshot.Sealed;
import idem.engine.wire.ByteSource;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of a shard's queues whose entries are still bytes that {@link EntryCodec} wrote. Such a block has
 * no words until it is unpacked, only its futures, so a long queue takes less memory, and takes it only once. Its {@link Blocks#FORM} numbers
 * its source, from 1.
 */
final class PackedBlocks {
    private final Blocks blocks;
    private final Slots<Source> sources = new Slots<>();

    /** Whole entries, which are so many words. */
    sealed interface Source {
        int words();

        ByteSource open();
    }

    /** Entries that a checkpoint has sealed. Later ones only name them, so a request that waits for long is stored once. */
    record Saved(int words, int positions, Sealed bytes) implements Source {
        @Override
        public ByteSource open() {
            return new ByteSource(bytes.bytes());
        }
    }

    /** A segment as it came. One from this node lies in its sender's log, which keeps it until a checkpoint here has it. */
    record Segment(int words, SharedBytes bytes) implements Source {
        @Override
        public ByteSource open() {
            return new ByteSource(bytes.array()).seek(bytes.start());
        }
    }

    PackedBlocks(Blocks blocks) {
        this.blocks = blocks;
    }

    /** Returns a new block that stands for some entries. */
    long add(Source source) {
        long block = blocks.allocate(0);
        setForm(block, 1 + sources.add(source));
        return block;
    }

    boolean isPacked(long block) {
        return blocks.used(block) == 0;
    }

    /** Returns null for an ordinary block. One that is {@link Saved} keeps its source when it is unpacked. */
    @Nullable
    Source sourceOf(long block) {
        return formOf(block) == 0 ? null : sources.get(formOf(block) - 1);
    }

    long countRequests(long packed) {
        Source source = requireNonNull(sourceOf(packed));
        return EntryCodec.countRequests(source.open(), source.words());
    }

    /** Replaces a packed block by one with the same header, and its words. */
    long unpack(long packed) {
        Source source = requireNonNull(sourceOf(packed));
        ByteSource in = source.open();
        long block = blocks.grow(packed, 0, source.words());
        EntryCodec.unpack(in, blocks.array(block), Blocks.first(block), Blocks.first(block) + source.words());
        blocks.setUsed(block, source.words());
        if (source instanceof Segment) {
            dropSource(block);
        }
        return block;
    }

    /** Frees a block of any kind. */
    void free(long block) {
        if (formOf(block) != 0) {
            dropSource(block);
        }
        blocks.free(block);
    }

    private void dropSource(long block) {
        if (sourceOf(block) instanceof Segment segment) {
            segment.bytes.release();
        }
        sources.remove(formOf(block) - 1);
        setForm(block, 0);
    }

    private int formOf(long block) {
        return blocks.array(block)[(int) block + Blocks.FORM];
    }

    private void setForm(long block, int form) {
        blocks.array(block)[(int) block + Blocks.FORM] = form;
    }
}
