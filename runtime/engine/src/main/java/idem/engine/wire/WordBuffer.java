package idem.engine.wire;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A packet being put together from 32-bit words. {@link WordCursor} takes it apart. */
public final class WordBuffer {
    private static final int[] NO_WORDS = {};

    private int[] words = new int[64];
    private int size;

    public int size() {
        return size;
    }

    /** Returns the array whose first {@link #size} words are in use, until the next put. */
    public int[] array() {
        return words;
    }

    public void clear() {
        size = 0;
    }

    public WordBuffer putInt(int value) {
        reserve(1);
        words[size++] = value;
        return this;
    }

    public WordBuffer putLong(long value) {
        reserve(2);
        words[size++] = (int) value;
        words[size++] = (int) (value >>> 32);
        return this;
    }

    /** Puts a count, and then that many words. */
    public WordBuffer putWords(int[] source, int from, int to) {
        return putInt(to - from).append(source, from, to);
    }

    public WordBuffer append(int[] source, int from, int to) {
        reserve(to - from);
        System.arraycopy(source, from, words, size, to - from);
        size += to - from;
        return this;
    }

    /** Puts a count, and then that many bytes, padded to a word. */
    public WordBuffer putBytes(byte[] bytes) {
        putInt(bytes.length);
        for (int i = 0; i < bytes.length; i++) {
            if (i % Integer.BYTES == 0) {
                putInt(0);
            }
            words[size - 1] |= (bytes[i] & 0xFF) << (Byte.SIZE * (i % Integer.BYTES));
        }
        return this;
    }

    public WordBuffer putString(String text) {
        putInt(text.length());
        for (int i = 0; i < text.length(); i += 2) {
            putInt(text.charAt(i) | (i + 1 < text.length() ? text.charAt(i + 1) << 16 : 0));
        }
        return this;
    }

    /** Overwrites a word that was put earlier as a placeholder. */
    public void set(int index, int value) {
        words[index] = value;
    }

    public byte[] toBytes() {
        return toBytesWith(NO_WORDS);
    }

    /** Returns the bytes of these words, and then of {@code tail}. */
    public byte[] toBytesWith(int[] tail) {
        byte[] bytes = new byte[Math.multiplyExact(Math.addExact(size, tail.length), Integer.BYTES)];
        ByteBuffer.wrap(bytes)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asIntBuffer()
                .put(words, 0, size)
                .put(tail);
        return bytes;
    }

    private void reserve(int more) {
        if (words.length - size < more) {
            words = Arrays.copyOf(words, Math.max(Math.addExact(size, more), size + (size >> 1)));
        }
    }
}
