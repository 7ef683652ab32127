package idem.engine.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Packs the rows of a table of words. A column is taken either as <em>steps</em>, which are its differences from row to row, or as it is.
 * Each of those is written as its excess over the least, in as few bits as the greatest needs. Columns go in pairs, since one store then
 * serves two words. The row before the first must be in the array, at both ends.
 *
 * <pre>
 * pair = RAW, eight bytes for each row
 *      | bits of the left column and whether the pair is in steps, bits of the right, the least of each, those bits of each row
 * </pre>
 *
 * An odd column at the end is paired with itself, and its right half has no bits. See journal/packing-columns-in-pairs.md.
 */
public final class Columns {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int RAW = 2 * (Integer.SIZE + 1);

    /** A row is moved by one load or store, together with up to seven bits of the row before. */
    private static final int MOST_BITS = Long.SIZE - Byte.SIZE;

    /** A pair whose first few steps need more bits is no series. It may be a measurement, whose exponents are few. */
    private static final int MOST_SAMPLED_STEP_BITS = 48;

    /** One whose steps need more is like a hash, and is not worth a look at the rest. */
    private static final int MOST_SAMPLED_BITS = MOST_BITS + 1;

    private static final int SAMPLED_ROWS = 3;

    private Columns() {}

    /** Writes so many rows of {@code stride} words, from an index on. */
    public static void write(int[] words, int from, int rows, int stride, ByteWriter out) {
        for (int column = 0; column < stride; column += 2) {
            int left = from + column;
            int gap = column + 1 < stride ? 1 : 0;
            int bits = sampledBits(words, left, rows, stride) + gap * sampledBits(words, left + gap, rows, stride);
            if (bits > MOST_SAMPLED_BITS
                    || !writeBits(words, left, gap, rows, stride, bits > MOST_SAMPLED_STEP_BITS ? 0 : -1, out)) {
                writeRaw(words, left, rows, stride, out);
            }
        }
    }

    /** Reads what {@link #write} wrote. Four bytes at least must have come before it. */
    public static void read(ByteSource in, int[] words, int from, int rows, int stride) {
        for (int column = 0; column < stride; column += 2) {
            int form = in.below(RAW + 1);
            if (form == RAW) {
                readRaw(in, words, from + column, rows, stride);
            } else {
                readBits(in, form, words, from + column, column + 1 < stride ? 1 : 0, rows, stride);
            }
        }
    }

    /** Moves past what {@link #read} would read. */
    public static void skip(ByteSource in, int rows, int stride) {
        for (int column = 0; column < stride; column += 2) {
            int form = in.below(RAW + 1);
            int width = Long.SIZE;
            if (form != RAW) {
                width = (form >> 1) + in.below(Integer.SIZE + 1);
                var _ = in.signed();
                var _ = in.signed();
            }
            var _ = in.take(Math.ceilDiv(width * rows, Byte.SIZE));
        }
    }

    private static void writeRaw(int[] words, int left, int rows, int stride, ByteWriter out) {
        out.putUnsigned(RAW);
        out.reserve(Long.BYTES * rows);
        byte[] bytes = out.bytes;
        int start = out.end;
        for (int row = 0, at = left; row < rows; row++, at += stride) {
            LONG.set(
                    bytes,
                    start + Long.BYTES * row,
                    Integer.toUnsignedLong(words[at]) | (long) words[at + 1] << Integer.SIZE);
        }
        out.end += Long.BYTES * rows;
    }

    private static void readRaw(ByteSource in, int[] words, int left, int rows, int stride) {
        byte[] bytes = in.bytes;
        int start = in.take(Long.BYTES * rows);
        for (int row = 0, at = left; row < rows; row++, at += stride) {
            long pair = (long) LONG.get(bytes, start + Long.BYTES * row);
            words[at] = (int) pair;
            words[at + 1] = (int) (pair >>> Integer.SIZE);
        }
    }

    /** Says whether the rows were narrow enough to be written. {@code stepMask} is all ones for steps, and otherwise 0. */
    private static boolean writeBits(int[] words, int left, int gap, int rows, int stride, int stepMask, ByteWriter out) {
        long leftRange = stepMask == 0 ? WHOLE_RANGE : rangeOf(words, left, rows, stride, stepMask);
        long rightRange = gap == 0 ? 0 : rangeOf(words, left + 1, rows, stride, stepMask);
        int leftBits = bitsOf(leftRange);
        int width = leftBits + bitsOf(rightRange);
        if (width > MOST_BITS) {
            return false;
        }
        int leastLeft = (int) leftRange;
        int leastRight = (int) rightRange;
        out.putUnsigned(leftBits << 1 | (stepMask & 1));
        out.putUnsigned(width - leftBits);
        out.putSigned(leastLeft);
        out.putSigned(leastRight);
        out.reserve(width * rows / Byte.SIZE + Long.BYTES);
        byte[] bytes = out.bytes;
        int start = out.end;
        long rowMask = (1L << width) - 1;
        long pending = 0;
        int lastLeft = words[left - stride];
        int lastRight = words[left + gap - stride];
        for (int row = 0, at = left, bit = 0; row < rows; row++, at += stride, bit += width) {
            int leftWord = words[at];
            int rightWord = words[at + gap];
            long pair = Integer.toUnsignedLong(leftWord - (lastLeft & stepMask) - leastLeft)
                    | (long) (rightWord - (lastRight & stepMask) - leastRight) << leftBits;
            pending |= (pair & rowMask) << (bit & 7);
            LONG.set(bytes, start + (bit >> 3), pending);
            pending >>>= ((bit & 7) + width) & ~7;
            lastLeft = leftWord;
            lastRight = rightWord;
        }
        out.end += Math.ceilDiv(width * rows, Byte.SIZE);
        return true;
    }

    private static void readBits(ByteSource in, int form, int[] words, int left, int gap, int rows, int stride) {
        int leftBits = form >> 1;
        int stepMask = -(form & 1);
        int width = leftBits + in.below(Integer.SIZE + 1);
        int leastLeft = (int) in.signed();
        int leastRight = (int) in.signed();
        byte[] bytes = in.bytes;
        // A row is read from the top of the eight bytes that end with it, since the array may end there too.
        int start = in.take(Math.ceilDiv(width * rows, Byte.SIZE)) - Long.BYTES;
        long rowMask = (1L << width) - 1;
        int leftMask = (int) ((1L << leftBits) - 1);
        int leftWord = words[left - stride];
        int rightWord = words[left + gap - stride];
        for (int row = 0, at = left, end = width + 7; row < rows; row++, at += stride, end += width) {
            long pair = ((long) LONG.get(bytes, start + (end >> 3)) >>> (57 - width + (end & 7))) & rowMask;
            leftWord = (leftWord & stepMask) + leastLeft + ((int) pair & leftMask);
            rightWord = (rightWord & stepMask) + leastRight + (int) (pair >>> leftBits);
            // In this order, an odd column's own word replaces the meaningless right one.
            words[at + gap] = rightWord;
            words[at] = leftWord;
        }
    }

    private static final long WHOLE_RANGE = -1L << 32;

    /** Returns the least of a column's words or steps in the low half, and in the high half how much more the greatest is. */
    private static long rangeOf(int[] words, int first, int rows, int stride, int stepMask) {
        int least = Integer.MAX_VALUE;
        int greatest = Integer.MIN_VALUE;
        int last = words[first - stride];
        for (int row = 0, at = first; row < rows; row++, at += stride) {
            int word = words[at];
            least = Math.min(least, word - (last & stepMask));
            greatest = Math.max(greatest, word - (last & stepMask));
            last = word;
        }
        return Integer.toUnsignedLong(least) | (long) (greatest - least) << Integer.SIZE;
    }

    private static int bitsOf(long range) {
        return Long.SIZE - Long.numberOfLeadingZeros(range >>> Integer.SIZE);
    }

    private static int sampledBits(int[] words, int first, int rows, int stride) {
        return bitsOf(rangeOf(words, first, Math.min(rows, SAMPLED_ROWS), stride, -1));
    }
}
