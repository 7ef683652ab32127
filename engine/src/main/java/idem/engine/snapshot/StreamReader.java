package idem.engine.snapshot;

import java.nio.charset.StandardCharsets;

/** Reads what a {@link StreamWriter} wrote, straight from the blobs. */
final class StreamReader {
    private final ChunkReader chunks;
    private byte[] bytes = new byte[0];
    private int position;
    private int end;

    StreamReader(ChunkReader chunks) {
        this.chunks = chunks;
    }

    long readCount() {
        long count = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = readByte();
            count |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return count;
            }
        }
    }

    int readLength() {
        long length = readCount();
        if (length < 0 || length > Integer.MAX_VALUE) {
            throw ImageException.misread(length + " is no length");
        }
        return (int) length;
    }

    long readNumber() {
        long zigzag = readCount();
        return zigzag >>> 1 ^ -(zigzag & 1);
    }

    long readWord() {
        long word = 0;
        for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
            word |= (readByte() & 0xFFL) << shift;
        }
        return word;
    }

    String readString() {
        long header = readCount();
        int length = (int) (header >>> 1);
        if ((header & 1) == 0) {
            byte[] narrow = new byte[length];
            copyTo(narrow, length);
            return new String(narrow, StandardCharsets.ISO_8859_1);
        }
        char[] wide = new char[length];
        for (int i = 0; i < length; i++) {
            wide[i] = (char) readCount();
        }
        return new String(wide);
    }

    /** Fills a new primitive array. */
    void readArray(Object array, long lengthBytes) {
        if (lengthBytes >= StreamWriter.LARGE_BYTES) {
            chunks.fill(array, lengthBytes);
        } else {
            copyTo(array, (int) lengthBytes);
        }
    }

    void readQueuedArray(Object array, long lengthBytes) {
        if (lengthBytes >= StreamWriter.LARGE_QUEUED_BYTES) {
            chunks.fill(array, lengthBytes);
        } else {
            readArray(array, lengthBytes);
        }
    }

    private void copyTo(Object array, int lengthBytes) {
        for (int done = 0; done < lengthBytes; ) {
            if (position == end) {
                advance();
            }
            int length = Math.min(lengthBytes - done, end - position);
            ArrayBytes.copy(bytes, position, array, done, length);
            position += length;
            done += length;
        }
    }

    private byte readByte() {
        if (position == end) {
            advance();
        }
        return bytes[position++];
    }

    private void advance() {
        int place = chunks.nextStreamPlace();
        Blob blob = chunks.holderOf(place);
        bytes = blob.bytes;
        position = blob.start(place);
        end = blob.end(place);
    }
}
