package idem.engine.snapshot;

import java.nio.charset.StandardCharsets;

/** Reads what a {@link ValueWriter} wrote. */
class ValueReader {
    byte[] bytes;
    int position;
    int end;

    ValueReader(byte[] bytes) {
        this.bytes = bytes;
        end = bytes.length;
    }

    final long readCount() {
        long count = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = readByte();
            count |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return count;
            }
        }
    }

    final int readLength() {
        long length = readCount();
        if (length < 0 || length > Integer.MAX_VALUE) {
            throw ImageException.misread(length + " is no length");
        }
        return (int) length;
    }

    final long readNumber() {
        long zigzag = readCount();
        return zigzag >>> 1 ^ -(zigzag & 1);
    }

    final long readWord() {
        long word = 0;
        for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
            word |= (readByte() & 0xFFL) << shift;
        }
        return word;
    }

    final String readString() {
        long header = readCount();
        int length = (int) (header >>> 1);
        if ((header & 1) == 0) {
            byte[] narrow = new byte[length];
            readMemory(narrow, length);
            return new String(narrow, StandardCharsets.ISO_8859_1);
        }
        char[] wide = new char[length];
        for (int i = 0; i < length; i++) {
            wide[i] = (char) readCount();
        }
        return new String(wide);
    }

    final void readMemory(Object array, int lengthBytes) {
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

    /** Finds more bytes, once these are used up. */
    void advance() {
        throw ImageException.misread("a read goes past the end of a block");
    }
}
