package idem.codecs;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.parquet.column.values.bitpacking.BytePacker;
import org.apache.parquet.column.values.bitpacking.Packer;

// Each run begins with a varint:  2 * count | one value, in whole bytes
//                            or:  2 * groups + 1 | groups of 8 bit-packed values
/**
 * Decodes a page's null flags or dictionary indexes all at once. The library's decoder takes a call for each value, and
 * reads zeros where a damaged page ends early.
 */
final class Runs {
    private static final int GROUP = 8;

    private Runs() {}

    /** {@return whether the flags begin with one run that gives each of {@code count} values this {@code depth}} */
    static boolean allAre(int depth, ByteBuffer flags, int count) {
        ByteBuffer in = flags.duplicate();
        int header = varint(in);
        return header % 2 == 0 && header >>> 1 >= count && in.get() == depth;
    }

    /** {@return {@code count} numbers, and perhaps a few more} */
    static int[] decode(ByteBuffer in, int bits, int count) {
        int[] numbers = new int[count + GROUP];
        BytePacker packer = Packer.LITTLE_ENDIAN.newBytePacker(bits);
        for (int at = 0; at < count; ) {
            int header = varint(in);
            if (header % 2 == 0) {
                int value = 0;
                for (int shift = 0; shift < bits; shift += Byte.SIZE) {
                    value |= Byte.toUnsignedInt(in.get()) << shift;
                }
                if (bits < Integer.SIZE && value >>> bits != 0) {
                    throw new IllegalArgumentException("a run's value is too wide");
                }
                int end = at + Math.min(header >>> 1, count - at);
                Arrays.fill(numbers, at, end, value);
                at = end;
            } else {
                for (int groups = header >>> 1; groups > 0 && at < count; groups--, at += GROUP) {
                    unpack(packer, in, Math.min(GROUP, count - at), numbers, at);
                }
            }
        }
        return numbers;
    }

    private static void unpack(BytePacker packer, ByteBuffer in, int wanted, int[] numbers, int at) {
        int bytes = packer.getBitWidth();
        if (in.remaining() >= bytes) {
            packer.unpack8Values(in, in.position(), numbers, at);
            in.position(in.position() + bytes);
        } else {
            // Some writers leave out the last group's padding.
            byte[] padded = new byte[bytes];
            in.get(padded, 0, Math.ceilDiv(wanted * bytes, Byte.SIZE));
            packer.unpack8Values(ByteBuffer.wrap(padded), 0, numbers, at);
        }
    }

    private static int varint(ByteBuffer in) {
        int value = 0;
        for (int shift = 0; ; shift += 7) {
            byte b = in.get();
            value |= (b & 0x7f) << shift;
            if (b >= 0) {
                return value;
            }
        }
    }
}
