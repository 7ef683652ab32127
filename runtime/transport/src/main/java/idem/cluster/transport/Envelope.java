package idem.cluster.transport;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * What a routed frame carries after its header. A node on the way reads only the stops, and changes nothing.
 *
 * <pre>
 * 0      8        16         24      32
 * +------+--------+----------+-------+-----------------------+
 * | life | number | received | gapAt | 8 bytes for each stop |
 * +------+--------+----------+-------+-----------------------+
 * </pre>
 *
 * @param life the sender's
 * @param number counts the frames from this sender to this receiver, unless it is {@link #UNNUMBERED}
 * @param received the highest number that has come the other way
 * @param gapAt the last number that came the other way without the one before it
 */
public record Envelope(long life, long number, long received, long gapAt, long[] stops) {
    public static final long UNNUMBERED = 0;
    public static final int MOST_STOPS = 6;

    static int bytesFor(int stops) {
        return stops == 0 ? 0 : (4 + stops) * Long.BYTES;
    }

    /** Each life counts on from a number of its own, so that a word meant for an earlier one confirms nothing. */
    public static long numberBeforeFirst(long life) {
        return life >>> 2;
    }

    static Envelope read(ByteBuffer in, int stops) {
        Envelope envelope = new Envelope(in.getLong(), in.getLong(), in.getLong(), in.getLong(), new long[stops]);
        Arrays.setAll(envelope.stops, _ -> in.getLong());
        return envelope;
    }

    /** A node passes a frame on from its first place among the stops, so one that came twice would do so for ever. */
    boolean goesRound() {
        for (int i = 1; i < stops.length; i++) {
            for (int earlier = 0; earlier < i; earlier++) {
                if (stops[earlier] == stops[i]) {
                    return true;
                }
            }
        }
        return false;
    }

    void write(ByteBuf out) {
        out.writeLong(life).writeLong(number).writeLong(received).writeLong(gapAt);
        for (long stop : stops) {
            out.writeLong(stop);
        }
    }
}
