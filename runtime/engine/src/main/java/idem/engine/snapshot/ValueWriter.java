package idem.engine.snapshot;

import java.util.Arrays;

/**
 * Writes plain values into a buffer that grows.
 *
 * <pre>
 * count  = seven bits a byte, lowest first; the top bit says that more follow
 * number = a count, zigzag-coded
 * word   = eight bytes, lowest first
 * string = count:(length * 2 + wide) then a byte for each char, or a count for each if wide
 * array  = its memory
 * </pre>
 */
class ValueWriter {
    private static final int MAX_COUNT_BYTES = 10;
    private static final int MOST_BYTES = Integer.MAX_VALUE - 8;

    byte[] buffer;
    int used;

    ValueWriter(int capacity) {
        buffer = new byte[capacity];
    }

    final void writeCount(long count) {
        reserve(MAX_COUNT_BYTES);
        long rest = count;
        byte[] bytes = buffer;
        int at = used;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            bytes[at++] = (byte) (rest | 0x80);
        }
        bytes[at] = (byte) rest;
        used = at + 1;
    }

    final void writeNumber(long number) {
        writeCount(number << 1 ^ number >> 63);
    }

    final void writeWord(long word) {
        reserve(Long.BYTES);
        for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
            buffer[used + shift / Byte.SIZE] = (byte) (word >>> shift);
        }
        used += Long.BYTES;
    }

    /** Writes chars rather than UTF-8, which would lose unpaired surrogates. */
    final void writeString(String text) {
        int allBits = 0;
        for (int i = 0; i < text.length(); i++) {
            allBits |= text.charAt(i);
        }
        boolean wide = allBits > 0xFF;
        writeCount(2L * text.length() + (wide ? 1 : 0));
        for (int i = 0; i < text.length(); i++) {
            if (wide) {
                writeCount(text.charAt(i));
            } else {
                reserve(1);
                buffer[used++] = (byte) text.charAt(i);
            }
        }
    }

    /** Copies part of a primitive array, which is less than {@link StreamWriter#LARGE_BYTES}. */
    final void writeMemory(Object array, long fromBytes, int length) {
        reserve(length);
        ArrayBytes.copy(array, fromBytes, buffer, used, length);
        used += length;
    }

    final Sealed seal() {
        return new Sealed(Arrays.copyOf(buffer, used));
    }

    void makeRoom(int bytes) {
        buffer = Arrays.copyOf(buffer, capacityFor((long) used + bytes));
    }

    /** Doubles what is needed, as far as an array can be that long. */
    static int capacityFor(long neededBytes) {
        if (neededBytes > MOST_BYTES) {
            throw new ImageException("a string in an object's state is too long for a checkpoint; split it");
        }
        return (int) Math.min(2 * neededBytes, MOST_BYTES);
    }

    private void reserve(int bytes) {
        if (bytes > buffer.length - used) {
            makeRoom(bytes);
        }
    }
}
