package idem.engine.wire;

import idem.engine.snapshot.ArrayBytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Appends bytes to an array that a subclass owns. Numbers of a fixed size have their lowest byte first. */
public abstract class ByteWriter {
    static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    protected static final byte[] NO_BYTES = {};

    protected byte[] bytes = NO_BYTES;

    /** Where the message that is being written starts, which is at a whole word. */
    protected int start;

    protected int end;

    /** Makes room for {@code more} bytes after {@code end}. It may move the message to another array. */
    protected abstract void makeRoom(int more);

    public final int size() {
        return end - start;
    }

    /** Writes seven bits a byte, lowest first, with the top bit set on all but the last. */
    public final void putUnsigned(long value) {
        reserve(10);
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            bytes[end++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        bytes[end++] = (byte) rest;
    }

    /** Writes 0, -1, 1, -2 and so on as 0, 1, 2, 3, so that small negative numbers are short too. */
    public final void putSigned(long value) {
        putUnsigned((value << 1) ^ (value >> 63));
    }

    public final void putInt(int value) {
        reserve(Integer.BYTES);
        INT.set(bytes, end, value);
        end += Integer.BYTES;
    }

    public final void putLong(long value) {
        putInt((int) value);
        putInt((int) (value >>> 32));
    }

    /** Overwrites four bytes that were put earlier as a placeholder. */
    public final void setInt(int at, int value) {
        INT.set(bytes, start + at, value);
    }

    /** Adds zeros until the size is a whole number of words. */
    public final void padToWord() {
        putInt(0);
        end = (end - 1) & -Integer.BYTES;
    }

    /** Writes the words from {@code from} up to {@code to}, but not how many they are. */
    public final void putWords(int[] words, int from, int to) {
        int count = to - from;
        reserve(Math.multiplyExact(count, Integer.BYTES));
        if (!ByteSource.isBulk(count)) {
            for (int i = 0; i < count; i++) {
                INT.set(bytes, end + Integer.BYTES * i, words[from + i]);
            }
        } else {
            ArrayBytes.copy(words, (long) Integer.BYTES * from, bytes, end, (long) Integer.BYTES * count);
        }
        end += Integer.BYTES * count;
    }

    public final void putBytes(byte[] content) {
        putUnsigned(content.length);
        append(content, 0, content.length);
    }

    /** Writes some bytes, but not how many they are. */
    public final void append(byte[] source, int from, int count) {
        reserve(count);
        System.arraycopy(source, from, bytes, end, count);
        end += count;
    }

    final void reserve(int more) {
        if (bytes.length - end < more) {
            makeRoom(more);
        }
    }
}
