package idem.engine.wire;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;

/** Reads what a {@link WordBuffer} wrote. */
public final class WordCursor {
    private final IntBuffer words;

    public WordCursor(byte[] packet) {
        this(packet, 0, packet.length);
    }

    public WordCursor(byte[] bytes, int from, int to) {
        words = ByteBuffer.wrap(bytes, from, to - from)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asIntBuffer();
    }

    public WordCursor(int[] array) {
        words = IntBuffer.wrap(array);
    }

    public int position() {
        return words.position();
    }

    public WordCursor seek(int position) {
        words.position(position);
        return this;
    }

    public boolean hasMore() {
        return words.hasRemaining();
    }

    public int getInt() {
        return words.get();
    }

    public long getLong() {
        return Integer.toUnsignedLong(words.get()) | (long) words.get() << 32;
    }

    /** Reads a count, and then that many words. */
    public int[] getWords() {
        int[] result = new int[words.get()];
        words.get(result);
        return result;
    }

    public byte[] getBytes() {
        byte[] bytes = new byte[words.get()];
        for (int i = 0, word = 0; i < bytes.length; i++) {
            word = i % Integer.BYTES == 0 ? words.get() : word >>> Byte.SIZE;
            bytes[i] = (byte) word;
        }
        return bytes;
    }

    public String getString() {
        char[] chars = new char[words.get()];
        for (int i = 0; i < chars.length; i += 2) {
            int pair = words.get();
            chars[i] = (char) pair;
            if (i + 1 < chars.length) {
                chars[i + 1] = (char) (pair >>> 16);
            }
        }
        return new String(chars);
    }
}
