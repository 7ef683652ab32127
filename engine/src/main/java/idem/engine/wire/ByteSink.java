package idem.engine.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A growing array of bytes. Numbers of a fixed size have their lowest byte first. */
public final class ByteSink {
    static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int LEAST_INSERTED_BYTES = 4 << 10;

    private byte[] bytes = new byte[64];
    private int end;
    private final List<Insertion> insertions = new ArrayList<>(0);

    /** A large array that belongs at a place in {@link #bytes}. It is copied only once, into the result. */
    private record Insertion(int at, byte[] content) {}

    public int size() {
        return end;
    }

    public int capacity() {
        return bytes.length;
    }

    public void clear() {
        end = 0;
        insertions.clear();
    }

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

    public void putInt(int value) {
        reserve(Integer.BYTES);
        INT.set(bytes, end, value);
        end += Integer.BYTES;
    }

    public void putLong(long value) {
        putInt((int) value);
        putInt((int) (value >>> 32));
    }

    /** Overwrites four bytes that were put earlier as a placeholder. */
    public void setInt(int at, int value) {
        INT.set(bytes, at, value);
    }

    /** Adds zeros until the size is a whole number of words. */
    public void padToWord() {
        putInt(0);
        end = (end - 1) & -Integer.BYTES;
    }

    /** Writes the words from {@code from} up to {@code to}, but not how many they are. */
    public void putWords(int[] words, int from, int to) {
        int count = to - from;
        reserve(Math.multiplyExact(count, Integer.BYTES));
        if (count < ByteSource.LEAST_BULK_WORDS) {
            for (int i = 0; i < count; i++) {
                INT.set(bytes, end + Integer.BYTES * i, words[from + i]);
            }
        } else {
            ByteSource.asWords(bytes, end, count).put(words, from, count);
        }
        end += Integer.BYTES * count;
    }

    /**
     * Writes {@code rows} words that are {@code stride} apart, each as its difference from the word so far before it. First
     * comes how many bytes each takes, which is as few as suit them all.
     */
    public void putColumn(int[] words, int from, int rows, int stride) {
        int width = widthOf(words, from, rows, stride);
        putUnsigned(width);
        reserve(width * rows + Integer.BYTES);
        byte[] out = bytes;
        int last = words[from - stride];
        for (int next = end, stop = next + width * rows, at = from; next < stop; next += width, at += stride) {
            int word = words[at];
            INT.set(out, next, word - last);
            last = word;
        }
        end += width * rows;
    }

    /** As {@link #putBytes}, but a large array is not counted by {@link #size}, and must not change before {@link #toArray}. */
    void insertBytes(byte[] content) {
        if (content.length < LEAST_INSERTED_BYTES) {
            putBytes(content);
        } else {
            putUnsigned(content.length);
            insertions.add(new Insertion(end, content));
        }
    }

    public void putBytes(byte[] content) {
        putUnsigned(content.length);
        append(content, 0, content.length);
    }

    /** Writes some bytes, but not how many they are. */
    public void append(byte[] source, int from, int count) {
        reserve(count);
        System.arraycopy(source, from, bytes, end, count);
        end += count;
    }

    public byte[] toArray() {
        if (insertions.isEmpty()) {
            return Arrays.copyOf(bytes, end);
        }
        int size = end;
        for (Insertion insertion : insertions) {
            size = Math.addExact(size, insertion.content.length);
        }
        ByteBuffer whole = ByteBuffer.allocate(size);
        int copied = 0;
        for (Insertion insertion : insertions) {
            whole.put(bytes, copied, insertion.at - copied).put(insertion.content);
            copied = insertion.at;
        }
        return whole.put(bytes, copied, end - copied).array();
    }

    private static int widthOf(int[] words, int from, int rows, int stride) {
        int bits = 0;
        int last = words[from - stride];
        for (int at = from, stop = from + rows * stride; at < stop && bits >>> 24 == 0; at += stride) {
            int difference = words[at] - last;
            bits |= (difference << 1) ^ (difference >> 31);
            last += difference;
        }
        return Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(bits), Byte.SIZE);
    }

    private void reserve(int more) {
        if (bytes.length - end < more) {
            bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(end, more), 2 * bytes.length));
        }
    }
}
