package idem.codecs;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

// The content's length, as a varint, and then elements. The low two bits of each one's first byte give its form:
//
//   0  a literal:  length - 1 in the other 6 bits, or from 60 up in the next 1 to 4 bytes | its bytes
//   1  a copy:     length - 4 in 3 bits, and the offset's top 3 bits | the offset's low byte
//   2, 3  a copy:  length - 1 in 6 bits | the offset, in 2 or 4 bytes
/**
 * Unpacks Snappy, which most Parquet files use. Pages of numbers have an element or two for each value, so this moves
 * short ones as one word. The library's decoder takes up to half as long again: see journal/parquet.md.
 */
final class Snappy {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int LONGEST_IN_TAG = 60;

    private Snappy() {}

    /** {@return how many bytes it has put into {@code out}} Damage may also throw {@link IndexOutOfBoundsException}. */
    static int unpack(byte[] in, int start, byte[] out) throws IOException {
        int at = start;
        while (in[at] < 0) {
            at++;
        }
        at++;
        int to = 0;
        while (at < in.length) {
            int tag = in[at++] & 0xff;
            int form = tag & 3;
            int length = (tag >>> 2) + 1;
            if (form != 0) {
                int offset = in[at++] & 0xff;
                if (form == 1) {
                    length = ((tag >>> 2) & 7) + 4;
                    offset |= (tag >>> 5) << 8;
                } else {
                    int bytes = form == 2 ? 1 : 3;
                    offset |= (bytes == 1 ? in[at] & 0xff : number(in, at, bytes)) << 8;
                    at += bytes;
                }
                copy(out, to, offset, length);
            } else if (length <= Long.BYTES && in.length - at >= Long.BYTES && out.length - to >= Long.BYTES) {
                WORDS.set(out, to, (long) WORDS.get(in, at));
                at += length;
            } else {
                if (length > LONGEST_IN_TAG) {
                    int bytes = length - LONGEST_IN_TAG;
                    length = number(in, at, bytes) + 1;
                    at += bytes;
                }
                System.arraycopy(in, at, out, to, length);
                at += length;
            }
            to += length;
        }
        return to;
    }

    /** A copy may overlap what it writes, and then repeats it. */
    private static void copy(byte[] out, int to, int offset, int length) throws IOException {
        if (offset >= Long.BYTES && out.length - to >= length + Long.BYTES) {
            WORDS.set(out, to, (long) WORDS.get(out, to - offset));
            for (int done = Long.BYTES; done < length; done += Long.BYTES) {
                WORDS.set(out, to + done, (long) WORDS.get(out, to + done - offset));
            }
        } else if (offset > 0) {
            for (int done = 0; done < length; done++) {
                out[to + done] = out[to + done - offset];
            }
        } else {
            throw new IOException("a copy has no source");
        }
    }

    private static int number(byte[] in, int at, int bytes) {
        int value = 0;
        for (int done = 0; done < bytes; done++) {
            value |= (in[at + done] & 0xff) << (Byte.SIZE * done);
        }
        return value;
    }
}
