package idem.engine.wire;

import java.util.Arrays;

/** A growing array of bytes. */
public final class ByteSink {
    private byte[] bytes = new byte[64];
    private int end;

    /** Writes seven bits a byte, lowest first, with the top bit set on all but the last. */
    public void putUnsigned(long value) {
        reserve(10);
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            bytes[end++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        bytes[end++] = (byte) rest;
    }

    /** Writes 0, -1, 1, -2 and so on as 0, 1, 2, 3, so that small negative numbers are short too. */
    public void putSigned(long value) {
        putUnsigned((value << 1) ^ (value >> 63));
    }

    void putBytes(byte[] content) {
        putUnsigned(content.length);
        reserve(content.length);
        System.arraycopy(content, 0, bytes, end, content.length);
        end += content.length;
    }

    public byte[] toArray() {
        return end == bytes.length ? bytes : Arrays.copyOf(bytes, end);
    }

    private void reserve(int more) {
        if (bytes.length - end < more) {
            bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(end, more), 2 * bytes.length));
        }
    }
}
