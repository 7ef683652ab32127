package idem.engine.channels;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Packs a queue for a checkpoint, where a byte costs far more than here: it is hashed, sent and synced three times. One
 * sender's requests are much alike, so each word is stored as its difference from the same word of the entry before.
 *
 * <pre>
 * for every four words: a byte with two bits for each, then their differences
 *   0 none   1 one byte   2 two bytes   3 four bytes, the lowest first
 * </pre>
 */
final class QueueCodec {
    private static final int WORDS_PER_GROUP = 4;
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[] scratch = {};

    /** Packs the whole entries from {@code from} up to {@code to}. */
    byte[] pack(int[] words, int from, int to) {
        int mostBytes = Math.toIntExact((long) Integer.BYTES * (to - from) + (to - from) / WORDS_PER_GROUP + 1);
        if (scratch.length < mostBytes) {
            scratch = new byte[mostBytes];
        }
        byte[] bytes = scratch;
        int size = 0;
        int group = 0;
        for (int entry = from, stride = 0; entry < to; entry += stride) {
            int end = Entry.end(words, entry);
            for (int at = entry; at < end; at++) {
                int place = (at - from) % WORDS_PER_GROUP;
                if (place == 0) {
                    group = size++;
                    bytes[group] = 0;
                }
                int difference = words[at] - (stride == 0 ? 0 : words[at - stride]);
                int code = difference == 0
                        ? 0
                        : difference == (byte) difference ? 1 : difference == (short) difference ? 2 : 3;
                bytes[group] |= (byte) (code << (2 * place));
                INT.set(bytes, size, difference);
                size += lengthOf(code);
            }
            stride = end - entry;
        }
        return Arrays.copyOf(bytes, size);
    }

    static int[] unpack(byte[] bytes, int count) {
        int[] words = new int[count];
        int read = 0;
        int codes = 0;
        int entry = 0;
        int stride = 0;
        for (int at = 0; at < count; at++) {
            codes = at % WORDS_PER_GROUP == 0 ? bytes[read++] : codes >> 2;
            int length = lengthOf(codes & 3);
            int difference = length == 0 ? 0 : bytes[read + length - 1];
            for (int i = length - 2; i >= 0; i--) {
                difference = difference << Byte.SIZE | Byte.toUnsignedInt(bytes[read + i]);
            }
            read += length;
            words[at] = difference + (stride == 0 ? 0 : words[at - stride]);
            // A long entry's length is still zero just after its header, which can't make it seem to end there.
            if (at + 1 == Entry.end(words, entry)) {
                stride = at + 1 - entry;
                entry = at + 1;
            }
        }
        return words;
    }

    private static int lengthOf(int code) {
        return 1 << code >> 1;
    }
}
