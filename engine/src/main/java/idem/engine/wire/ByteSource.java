package idem.engine.wire;

import java.util.Arrays;

/** Reads what a {@link ByteSink} wrote, and trusts none of it. */
public final class ByteSource {
    private final byte[] bytes;
    private int at;

    public ByteSource(byte[] bytes) {
        this.bytes = bytes;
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

    byte[] bytes() {
        int length = count();
        at += length;
        return Arrays.copyOfRange(bytes, at - length, at);
    }

    void expectEnd() {
        if (at != bytes.length) {
            throw malformed("bytes follow the end of the message");
        }
    }

    MalformedException malformed(String problem) {
        return new MalformedException(problem + ", at byte " + at + " of " + bytes.length);
    }

    private int checkBelow(long value, int limit) {
        if (value < 0 || value >= limit) {
            throw malformed(value + " is not below " + limit);
        }
        return (int) value;
    }
}
