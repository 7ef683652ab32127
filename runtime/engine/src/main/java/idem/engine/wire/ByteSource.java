package idem.engine.wire;

import idem.engine.ports.SharedBytes;
import idem.engine.snapshot.ArrayBytes;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Reads what a {@link ByteWriter} wrote, and trusts none of it. */
public final class ByteSource {
    /** From this many on, a bulk copy repays the cost of setting it up. */
    private static final int LEAST_BULK_WORDS = 16;

    final byte[] bytes;
    private int at;

    public ByteSource(byte[] bytes) {
        this.bytes = bytes;
    }

    public int position() {
        return at;
    }

    public ByteSource seek(int position) {
        at = position;
        return this;
    }

    public int getInt() {
        return (int) ByteWriter.INT.get(bytes, take(Integer.BYTES));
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
                throw malformed("the message is cut short");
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
        return checkBelow(count, bytes.length - at + 1);
    }

    public byte[] bytes() {
        int length = count();
        at += length;
        return Arrays.copyOfRange(bytes, at - length, at);
    }

    /** As {@link #bytes}, but leaves them where they are. */
    SharedBytes slice() {
        int length = count();
        return new SharedBytes(bytes, take(length), length, null);
    }

    void expectEnd() {
        if (at != bytes.length) {
            throw malformed("bytes follow the end of the message");
        }
    }

    MalformedException malformed(String problem) {
        return new MalformedException(problem + ", at byte " + at + " of " + bytes.length);
    }

    /** Says whether so many words are copied as they lie in memory. */
    static boolean isBulk(int words) {
        return words >= LEAST_BULK_WORDS && ByteOrder.nativeOrder().equals(ByteOrder.LITTLE_ENDIAN);
    }

    /** Moves past {@code count} bytes, and returns where they start. */
    int take(int count) {
        if (count < 0 || count > bytes.length - at) {
            throw malformed("the message is cut short");
        }
        at += count;
        return at - count;
    }

    private int checkBelow(long value, int limit) {
        if (value < 0 || value >= limit) {
            throw malformed(value + " is not below " + limit);
        }
        return (int) value;
    }
}
