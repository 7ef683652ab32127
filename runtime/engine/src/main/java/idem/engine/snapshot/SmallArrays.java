package idem.engine.snapshot;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Packs a graph's primitive arrays that lie in the stream. Many are buffers with room to spare, and ints are often ids in order.
 * A byte of a checkpoint is hashed twice, sent twice and written three times, which costs far more than this does.
 *
 * <pre>
 * array = count:(2n)    its first n bytes
 *       | count:(2n+1)  its first n ints, each as a number: its difference from the one before
 * </pre>
 *
 * The rest is zeros.
 */
final class SmallArrays {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final int LEAST_BYTES = 64;
    private static final int SAMPLED_DIFFERENCES = 8;

    /** A smaller difference takes two bytes at most. */
    private static final int WIDE_DIFFERENCE = 1 << 13;

    private byte[] copy = {};

    static boolean includes(long sizeBytes) {
        return sizeBytes >= LEAST_BYTES && sizeBytes < StreamWriter.LARGE_BYTES;
    }

    void write(Object array, int sizeBytes, StreamWriter out) {
        long start = out.position();
        if (array instanceof int[] ints && startsWithSmallSteps(ints)) {
            writeDifferences(ints, out);
        } else {
            writeBytes(array, sizeBytes, out);
        }
        out.expectHeapSince(start, sizeBytes);
    }

    /** Fills a new array. */
    static void read(Object array, int sizeBytes, StreamReader in) {
        int header = in.readLength();
        int count = header / 2;
        if (header % 2 == 0 && count <= sizeBytes) {
            in.readMemory(array, count);
        } else if (array instanceof int[] ints && count <= ints.length) {
            for (int i = 0, last = 0; i < count; i++) {
                last += (int) in.readNumber();
                ints[i] = last;
            }
        } else {
            throw ImageException.misread("an array has other content than fits in it");
        }
    }

    private static boolean startsWithSmallSteps(int[] ints) {
        for (int i = 0; i < SAMPLED_DIFFERENCES; i++) {
            if (Math.abs((long) ints[i + 1] - ints[i]) >= WIDE_DIFFERENCE) {
                return false;
            }
        }
        return true;
    }

    private static void writeDifferences(int[] ints, StreamWriter out) {
        int count = ints.length;
        while (count > 0 && ints[count - 1] == 0) {
            count--;
        }
        out.writeCount(2L * count + 1);
        for (int i = 0, last = 0; i < count; last = ints[i++]) {
            out.writeNumber((long) ints[i] - last);
        }
    }

    private void writeBytes(Object array, int sizeBytes, StreamWriter out) {
        if (copy.length == 0) {
            copy = new byte[StreamWriter.LARGE_BYTES];
        }
        ArrayBytes.copy(array, 0, copy, 0, sizeBytes);
        int count = sizeBytes;
        while (count >= Long.BYTES && (long) LONG.get(copy, count - Long.BYTES) == 0) {
            count -= Long.BYTES;
        }
        out.writeCount(2L * count);
        out.writeMemory(copy, 0, count);
    }
}
