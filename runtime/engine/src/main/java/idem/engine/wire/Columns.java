package idem.engine.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Packs the rows of a table of words, each as its differences from the row before. Columns go in pairs, since one store then
 * serves two words, and small differences can share a byte. The row before the first must be in the array, at both ends.
 *
 * <pre>
 * pair = RAW, eight bytes for each row
 *      | MEASURES, the right column's least word:4, for each row its left word and three bytes of what its right one has over that
 *      | bits of the left column and whether any difference is negative, bits of the right, for each row as few bytes as have that many bits
 * </pre>
 *
 * Measures are mostly doubles, whose exponents span less than 16. If any difference is negative, each has half of its range added, which makes it
 * unsigned. An odd column at the end is paired with itself, and its right half has no bits. See journal/packing-columns-in-pairs.md.
 */
public final class Columns {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int RAW = 2 * (Integer.SIZE + 1);
    private static final int MEASURES = RAW + 1;
    private static final int MEASURE_BYTES = 7;
    private static final int MEASURE_BITS = Byte.SIZE * MEASURE_BYTES - Integer.SIZE;

    /** A pair whose first few rows need more bits, as measurements and hashes do, is not taken as differences. */
    private static final int MOST_SAMPLED_BITS = 48;

    private static final int SAMPLED_ROWS = 3;

    private Columns() {}

    /** Writes so many rows of {@code stride} words, from an index on. */
    public static void write(int[] words, int from, int rows, int stride, ByteWriter out) {
        for (int column = 0; column < stride; column += 2) {
            int left = from + column;
            int gap = column + 1 < stride ? 1 : 0;
            long spreads = spreads(words, left, gap, Math.min(rows, SAMPLED_ROWS), stride);
            if (leftBits(spreads) + gap * rightBits(spreads) <= MOST_SAMPLED_BITS) {
                writeDifferences(words, left, gap, rows, stride, out);
            } else if (rightBits(spreads) > 1 + MEASURE_BITS || !writeMeasures(words, left, rows, stride, out)) {
                writeRaw(words, left, rows, stride, out);
            }
        }
    }

    /** Reads what {@link #write} wrote. Six bytes at least must have come before it. */
    public static void read(ByteSource in, int[] words, int from, int rows, int stride) {
        for (int column = 0; column < stride; column += 2) {
            int form = in.below(MEASURES + 1);
            switch (form) {
                case RAW -> readRaw(in, words, from + column, rows, stride);
                case MEASURES -> readMeasures(in, words, from + column, rows, stride);
                default -> readDifferences(in, form, words, from + column, column + 1 < stride ? 1 : 0, rows, stride);
            }
        }
    }

    /** Moves past what {@link #read} would read. */
    public static void skip(ByteSource in, int rows, int stride) {
        for (int column = 0; column < stride; column += 2) {
            int form = in.below(MEASURES + 1);
            var _ = in.take(
                    switch (form) {
                        case RAW -> rows * Long.BYTES;
                        case MEASURES -> Integer.BYTES + rows * MEASURE_BYTES;
                        default -> rows * bytesFor((form >> 1) + in.below(Integer.SIZE + 1));
                    });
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

    /** Says whether the right column's words were near enough to each other to be written. */
    private static boolean writeMeasures(int[] words, int left, int rows, int stride, ByteWriter out) {
        int least = Integer.MAX_VALUE;
        int greatest = Integer.MIN_VALUE;
        for (int row = 0, at = left + 1; row < rows; row++, at += stride) {
            least = Math.min(least, words[at]);
            greatest = Math.max(greatest, words[at]);
        }
        if ((long) greatest - least >= 1 << MEASURE_BITS) {
            return false;
        }
        out.putUnsigned(MEASURES);
        out.putInt(least);
        out.reserve(MEASURE_BYTES * rows + 1);
        byte[] bytes = out.bytes;
        int start = out.end;
        for (int row = 0, at = left; row < rows; row++, at += stride) {
            LONG.set(
                    bytes,
                    start + MEASURE_BYTES * row,
                    Integer.toUnsignedLong(words[at]) | (long) (words[at + 1] - least) << Integer.SIZE);
        }
        out.end += MEASURE_BYTES * rows;
        return true;
    }

    private static void readMeasures(ByteSource in, int[] words, int left, int rows, int stride) {
        int least = in.getInt();
        byte[] bytes = in.bytes;
        int start = in.take(MEASURE_BYTES * rows) - 1;
        for (int row = 0, at = left; row < rows; row++, at += stride) {
            long pair = (long) LONG.get(bytes, start + MEASURE_BYTES * row) >>> Byte.SIZE;
            words[at] = (int) pair;
            words[at + 1] = (int) (pair >>> Integer.SIZE) + least;
        }
    }

    private static void writeDifferences(int[] words, int left, int gap, int rows, int stride, ByteWriter out) {
        long spreads = spreads(words, left, gap, rows, stride);
        // The lowest bit of a zigzag is its sign, which keys in order have no need of.
        int signed = (int) (spreads | spreads >>> Integer.SIZE) & 1;
        spreads >>>= 1 - signed;
        int leftBits = leftBits(spreads);
        int rightBits = gap * rightBits(spreads);
        int width = bytesFor(leftBits + rightBits);
        out.putUnsigned(leftBits << 1 | signed);
        out.putUnsigned(rightBits);
        out.reserve(width * rows + Long.BYTES);
        byte[] bytes = out.bytes;
        long halves = signed * ((halfRange(rightBits) << leftBits) + halfRange(leftBits));
        int lastLeft = words[left - stride];
        int lastRight = words[left + gap - stride];
        for (int row = 0, at = left, next = out.end; row < rows; row++, at += stride, next += width) {
            int leftWord = words[at];
            int rightWord = words[at + gap];
            int leftDifference = leftWord - lastLeft;
            int rightDifference = rightWord - lastRight;
            LONG.set(bytes, next, ((long) rightDifference << leftBits) + leftDifference + halves);
            lastLeft = leftWord;
            lastRight = rightWord;
        }
        out.end += width * rows;
    }

    private static void readDifferences(ByteSource in, int form, int[] words, int left, int gap, int rows, int stride) {
        int leftBits = form >> 1;
        int signed = form & 1;
        int rightBits = in.below(Integer.SIZE + 1);
        int width = bytesFor(leftBits + rightBits);
        byte[] bytes = in.bytes;
        // A row is read as the top of the eight bytes that end with it, since the array may end there too.
        int next = in.take(width * rows) + width - Long.BYTES;
        int unusedBits = Long.SIZE - Byte.SIZE * width;
        int leftMask = (int) ((1L << leftBits) - 1);
        int leftHalf = signed * (int) halfRange(leftBits);
        int rightHalf = signed * (int) halfRange(rightBits);
        int leftWord = words[left - stride];
        int rightWord = words[left + gap - stride];
        for (int row = 0, at = left; row < rows; row++, at += stride, next += width) {
            long pair = width == 0 ? 0 : (long) LONG.get(bytes, next) >>> unusedBits;
            leftWord += ((int) pair & leftMask) - leftHalf;
            rightWord += (int) (pair >>> leftBits) - rightHalf;
            // In this order, an odd column's own word replaces the meaningless right one.
            words[at + gap] = rightWord;
            words[at] = leftWord;
        }
    }

    /** Returns the bits that are set in any of each column's differences, in zigzag form: the left's in the low half. */
    private static long spreads(int[] words, int left, int gap, int rows, int stride) {
        int leftSpread = 0;
        int rightSpread = 0;
        int lastLeft = words[left - stride];
        int lastRight = words[left + gap - stride];
        for (int row = 0, at = left; row < rows; row++, at += stride) {
            int leftWord = words[at];
            int rightWord = words[at + gap];
            leftSpread |= zigzag(leftWord - lastLeft);
            rightSpread |= zigzag(rightWord - lastRight);
            lastLeft = leftWord;
            lastRight = rightWord;
        }
        return Integer.toUnsignedLong(leftSpread) | (long) rightSpread << Integer.SIZE;
    }

    private static int zigzag(int difference) {
        return (difference << 1) ^ (difference >> 31);
    }

    private static int leftBits(long spreads) {
        return Integer.SIZE - Integer.numberOfLeadingZeros((int) spreads);
    }

    private static int rightBits(long spreads) {
        return leftBits(spreads >>> Integer.SIZE);
    }

    private static long halfRange(int bits) {
        return (1L << bits) >> 1;
    }

    private static int bytesFor(int bits) {
        return (bits + Byte.SIZE - 1) / Byte.SIZE;
    }
}
