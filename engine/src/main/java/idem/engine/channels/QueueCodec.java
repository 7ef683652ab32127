package idem.engine.channels;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Packs a queue for a checkpoint, where a byte costs far more than here: it is hashed, sent and synced three times. One
 * sender's requests are much alike, so each word is stored as its difference from the same word of the request before.
 *
 * <pre>
 * two bits for each word | the differences
 *   0 none   1 one byte   2 two bytes   3 four bytes, the lowest first
 * </pre>
 */
final class QueueCodec {
    private static final int CODES_PER_BYTE = 4;
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[] bytes = {};

    /** Where the next difference is in {@link #bytes}. */
    private int next;

    /** Packs the first {@code count} words of an array, which are whole entries. */
    byte[] pack(int[] words, int count) {
        next = Math.ceilDiv(count, CODES_PER_BYTE);
        int mostBytes = Math.toIntExact((long) Integer.BYTES * count + next);
        if (bytes.length < mostBytes) {
            bytes = new byte[mostBytes];
        }
        Arrays.fill(bytes, 0, next, (byte) 0);
        for (int entry = 0, lastLength = 1; entry < count; entry += lastLength) {
            int start = Entry.start(words, entry);
            int end = Entry.end(words, entry);
            put(words, entry, start, lastLength);
            put(words, start, end, lagWithin(words[entry], lastLength));
            lastLength = end - entry;
        }
        return Arrays.copyOf(bytes, next);
    }

    int[] unpack(byte[] packed, int count) {
        next = Math.ceilDiv(count, CODES_PER_BYTE);
        // Each difference is read as four bytes.
        bytes = Arrays.copyOf(packed, packed.length + Integer.BYTES);
        int[] words = new int[count];
        for (int entry = 0, lastLength = 1; entry < count; entry += lastLength) {
            get(words, entry, entry + 1, lastLength);
            int start = Entry.start(words, entry);
            get(words, entry + 1, start, lastLength);
            int end = Entry.end(words, entry);
            get(words, start, end, lagWithin(words[entry], lastLength));
            lastLength = end - entry;
        }
        return words;
    }

    private static int lagWithin(int header, int lastLength) {
        return Entry.isRun(header) ? Entry.stride(header) : lastLength;
    }

    private void put(int[] words, int from, int to, int lag) {
        byte[] out = bytes;
        int size = next;
        for (int at = from; at < to; at++) {
            int difference = words[at] - (at < lag ? 0 : words[at - lag]);
            // Each term is 1 if the difference needs more than the code below, and no branch could be predicted.
            int code = isNotZero(difference)
                    + isNotZero(difference - (byte) difference)
                    + isNotZero(difference - (short) difference);
            out[at / CODES_PER_BYTE] |= (byte) (code << (2 * (at % CODES_PER_BYTE)));
            INT.set(out, size, difference);
            size += lengthOf(code);
        }
        next = size;
    }

    private void get(int[] words, int from, int to, int lag) {
        for (int at = from; at < to; at++) {
            int length = lengthOf((bytes[at / CODES_PER_BYTE] >> (2 * (at % CODES_PER_BYTE))) & 3);
            int unused = Integer.SIZE - Byte.SIZE * length;
            int difference = length == 0 ? 0 : (int) INT.get(bytes, next) << unused >> unused;
            words[at] = difference + (at < lag ? 0 : words[at - lag]);
            next += length;
        }
    }

    private static int isNotZero(int number) {
        return (number | -number) >>> 31;
    }

    private static int lengthOf(int code) {
        return 1 << code >> 1;
    }
}
