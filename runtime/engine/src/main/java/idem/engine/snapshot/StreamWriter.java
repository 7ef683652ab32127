package idem.engine.snapshot;

import java.util.Arrays;

/**
 * Writes an image's stream, and cuts it where its content says, so that an insertion changes only the chunk around it.
 * A large array is not in the stream, but has chunks of its own.
 */
final class StreamWriter extends ValueWriter {
    /** The size from which an array has its own chunks. Below it, a chunk's bookkeeping would be 1% or more. */
    static final int LARGE_BYTES = 4096;

    private static final int MIN_CHUNK_BYTES = 16 * 1024;
    private static final int MAX_CHUNK_BYTES = 64 * 1024;
    private static final int CUT_BITS = 13;

    private final ChunkWriter chunks;
    private long cutBytes;

    StreamWriter(ImageChain previous) {
        super(512);
        chunks = new ChunkWriter(previous);
    }

    /** Writes part of a primitive array, which must not change before {@link ImageWriter#finish}. */
    void writeArray(Object array, long fromBytes, long lengthBytes) {
        if (lengthBytes >= LARGE_BYTES) {
            chunks.addArray(array, fromBytes, lengthBytes);
        } else {
            writeMemory(array, fromBytes, (int) lengthBytes);
        }
    }

    void writeSealed(SealedInts ints) {
        chunks.addSealed(ints);
    }

    void writeSealed(Sealed bytes) {
        chunks.addSealed(bytes);
    }

    /** Writes a block of a {@link Page}. */
    void writeBlock(Sealed block) {
        chunks.addBlock(block);
    }

    /** Notes memory that a reader will need, and that the bytes written don't show. */
    void expectHeap(long bytes) {
        chunks.expectHeap(bytes);
    }

    /** Counts the bytes of the stream so far. */
    long position() {
        return cutBytes + used;
    }

    /** Notes how much memory the stream since a {@link #position} stands for, in place of the usual guess. */
    void expectHeapSince(long start, long bytes) {
        chunks.expectHeap(bytes - ChunkWriter.HEAP_BYTES_PER_STREAM_BYTE * (position() - start));
    }

    /** Ends the stream's chunk here, and returns the collector, which then has all that was written. */
    ChunkWriter flush() {
        while (used > 0) {
            cut();
        }
        return chunks;
    }

    @Override
    void makeRoom(int bytes) {
        if (used >= MAX_CHUNK_BYTES) {
            cut();
        } else {
            buffer = Arrays.copyOf(buffer, Math.min(4 * (used + bytes), MAX_CHUNK_BYTES + LARGE_BYTES));
        }
    }

    /** Ends a chunk at the first byte past the least size where a hash of the 64 bytes before it starts with zeros. */
    private void cut() {
        int limit = Math.min(used, MAX_CHUNK_BYTES);
        int end = Math.min(limit, MIN_CHUNK_BYTES - Long.SIZE);
        long rolling = 0;
        while (end < limit && (end < MIN_CHUNK_BYTES || rolling >>> (Long.SIZE - CUT_BITS) != 0)) {
            rolling = (rolling << 1) + (buffer[end++] + 0x1F3L) * 0x9E3779B97F4A7C15L;
        }
        chunks.addStream(buffer, end);
        cutBytes += end;
        used -= end;
        System.arraycopy(buffer, end, buffer, 0, used);
    }
}
