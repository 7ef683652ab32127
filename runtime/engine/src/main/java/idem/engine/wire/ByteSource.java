package idem.engine.wire;

import idem.engine.ports.SharedBytes;
import idem.engine.snapshot.ArrayBytes;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Reads what a {@link ByteWriter} wrote, and trusts none of it. */
public final class ByteSource {
    /** From this many on, a bulk copy repays the cost of setting it up. */
    private static final int LEAST_BULK_WORDS = 16;

    private static final InputStream NO_STREAM = InputStream.nullInputStream();
    private static final int WINDOW_BYTES = 64 << 10;

    /** In a stream, it can seek back by so much, which is two of the longest numbers. */
    private static final int MOST_SEEK_BYTES = 20;

    /** All of them, or else a window on the stream. */
    byte[] bytes;

    private int at;
    private InputStream stream = NO_STREAM;
    private long beforeWindow;
    private long afterWindow;

    public ByteSource(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Reads so many bytes of a stream, and throws {@link UncheckedIOException} if it can't. */
    ByteSource(InputStream stream, long length) {
        this(new byte[0]);
        this.stream = stream;
        afterWindow = length;
    }

    /** It may wrap in a long stream, and is then good only for {@link #seek}. */
    public int position() {
        return (int) beforeWindow + at;
    }

    public ByteSource seek(int position) {
        at = position - (int) beforeWindow;
        return this;
    }

    public int getInt() {
        int start = take(Integer.BYTES);
        return (int) ByteWriter.INT.get(bytes, start);
    }

    public long getLong() {
        return Integer.toUnsignedLong(getInt()) | (long) getInt() << 32;
    }

    public void getWords(int[] words, int from, int to) {
        int count = to - from;
        int start = take(Math.multiplyExact(count, Integer.BYTES));
        if (!isBulk(count)) {
            for (int i = 0; i < count; i++) {
                words[from + i] = (int) ByteWriter.INT.get(bytes, start + Integer.BYTES * i);
            }
        } else {
            ArrayBytes.copy(bytes, start, words, (long) Integer.BYTES * from, (long) Integer.BYTES * count);
        }
    }

    public long unsigned() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            if (at == bytes.length) {
                slideWindow(1);
            }
            byte next = bytes[at++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw malformed("a number is longer than 64 bits");
    }

    public long signed() {
        long folded = unsigned();
        return (folded >>> 1) ^ -(folded & 1);
    }

    long signed(long least, long greatest) {
        long value = signed();
        if (value < least || value > greatest) {
            throw malformed(value + " is not between " + least + " and " + greatest);
        }
        return value;
    }

    public int below(int limit) {
        return checkBelow(unsigned(), limit);
    }

    /** Reads a number of elements. Each takes a byte at least, so a lie can't cause a large allocation. */
    int count() {
        long count = unsigned();
        return checkBelow(count, (int) Math.min(Integer.MAX_VALUE, bytes.length - at + afterWindow + 1));
    }

    public byte[] bytes() {
        int length = count();
        int start = take(length);
        return Arrays.copyOfRange(bytes, start, start + length);
    }

    /** As {@link #bytes}, but leaves them where they are. */
    SharedBytes slice() {
        int length = count();
        int start = take(length);
        return new SharedBytes(bytes, start, length, null);
    }

    void expectEnd() {
        if (at != bytes.length || afterWindow > 0) {
            throw malformed("bytes follow the end of the message");
        }
    }

    MalformedException malformed(String problem) {
        return new MalformedException(
                problem + ", at byte " + (beforeWindow + at) + " of " + (beforeWindow + bytes.length + afterWindow));
    }

    /** Says whether so many words are copied as they lie in memory. */
    static boolean isBulk(int words) {
        return words >= LEAST_BULK_WORDS && ByteOrder.nativeOrder().equals(ByteOrder.LITTLE_ENDIAN);
    }

    /** Moves past {@code count} bytes, and returns where they start. */
    int take(int count) {
        if (count < 0 || count > bytes.length - at) {
            slideWindow(count);
        }
        at += count;
        return at - count;
    }

    /** Makes the window hold the next {@code count} bytes, unless there are too few. */
    private void slideWindow(int count) {
        int lacking = count - (bytes.length - at);
        if (count < 0 || lacking > afterWindow) {
            throw malformed("the message is cut short");
        }
        int dropped = Math.max(0, at - MOST_SEEK_BYTES);
        int more = (int) Math.min(afterWindow, Math.max(lacking, WINDOW_BYTES));
        int kept = bytes.length - dropped;
        bytes = Arrays.copyOfRange(bytes, dropped, bytes.length + more);
        at -= dropped;
        beforeWindow += dropped;
        afterWindow -= more;
        try {
            new DataInputStream(stream).readFully(bytes, kept, more);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private int checkBelow(long value, int limit) {
        if (value < 0 || value >= limit) {
            throw malformed(value + " is not below " + limit);
        }
        return (int) value;
    }
}
