package idem.engine.snapshot;

import java.util.Arrays;

/**
 * Writes an image's stream, and cuts it where its content says, so that an insertion changes only the chunk around it.
 *
 * <pre>
 * count  = seven bits a byte, lowest first; the top bit says that more follow
 * number = a count, zigzag-coded
 * word   = eight bytes, lowest first
 * string = count:(length * 2 + wide) then a byte for each char, or a count for each if wide
 * array  = its memory, in the stream if small and else as chunks of its own
 * </pre>
 */
final class StreamWriter {
    /** The size from which an array has its own chunks. Below it, a chunk's bookkeeping would be 1% or more. */
    static final int LARGE_BYTES = 4096;

    /** The same for a queue's arrays, which the stream would store again and again. */
    static final int LARGE_QUEUED_BYTES = 256;

    private static final int MIN_CHUNK_BYTES = 16 * 1024;
    private static final int MAX_CHUNK_BYTES = 64 * 1024;
    private static final int CUT_BITS = 13;
    private static final int MAX_COUNT_BYTES = 10;

    private final ChunkWriter chunks;
    private byte[] buffer = new byte[512];
    private int used;

    StreamWriter(ImageChain previous) {
        chunks = new ChunkWriter(previous);
    }

    void writeCount(long count) {
        reserve(MAX_COUNT_BYTES);
        long rest = count;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            buffer[used++] = (byte) (rest | 0x80);
        }
        buffer[used++] = (byte) rest;
    }

    void writeNumber(long number) {
        writeCount(number << 1 ^ number >> 63);
    }

    void writeWord(long word) {
        reserve(Long.BYTES);
        for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
            buffer[used++] = (byte) (word >>> shift);
        }
    }

    /** Writes chars rather than UTF-8, which would lose unpaired surrogates. */
    void writeString(String text) {
        int allBits = 0;
        for (int i = 0; i < text.length(); i++) {
            allBits |= text.charAt(i);
        }
        boolean wide = allBits > 0xFF;
        writeCount(2L * text.length() + (wide ? 1 : 0));
        for (int i = 0; i < text.length(); i++) {
            if (wide) {
                writeCount(text.charAt(i));
            } else {
                reserve(1);
                buffer[used++] = (byte) text.charAt(i);
            }
        }
    }

    /** Writes part of a primitive array, which must not change before {@link #finish}. */
    void writeArray(Object array, long fromBytes, long lengthBytes) {
        if (lengthBytes >= LARGE_BYTES) {
            chunks.addArray(array, fromBytes, lengthBytes, false);
            return;
        }
        int length = (int) lengthBytes;
        reserve(length);
        ArrayBytes.copy(array, fromBytes, buffer, used, length);
        used += length;
    }

    void writeQueuedArray(Object array, long lengthBytes) {
        if (lengthBytes >= LARGE_QUEUED_BYTES) {
            chunks.addArray(array, 0, lengthBytes, true);
        } else {
            writeArray(array, 0, lengthBytes);
        }
    }

    void writeSealed(Sealed bytes) {
        chunks.addSealed(bytes);
    }

    Image finish() {
        while (used > 0) {
            cut();
        }
        return chunks.finish();
    }

    private void reserve(int bytes) {
        if (used + bytes > buffer.length) {
            makeRoom(bytes);
        }
    }

    private void makeRoom(int bytes) {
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
        used -= end;
        System.arraycopy(buffer, end, buffer, 0, used);
    }
}
