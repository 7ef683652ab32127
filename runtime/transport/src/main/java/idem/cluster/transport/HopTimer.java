package idem.cluster.transport;

import idem.engine.ports.Transit;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/**
 * Times the stages of a routed frame's way, for the trace. Each node adds what its own clock can measure.
 *
 * <pre>
 * 0         4        6          8            10
 * +---------+--------+----------+------------+
 * | written | queued | approach | forwarding |
 * +---------+--------+----------+------------+
 * </pre>
 *
 * @param stampUs by the clock of the node that last had the frame: when it was queued there, or, once it is read, when it was
 *     written. It wraps around.
 * @param forwarded whether the frame is queued at a node other than its sender
 */
public record HopTimer(int stampUs, Transit transit, boolean forwarded) {
    public static final HopTimer NONE = new HopTimer(0, Transit.NONE, false);
    static final int BYTES = Integer.BYTES + 3 * Character.BYTES;

    /** With this unit on the wire, a stage can last four seconds. */
    private static final int UNIT_US = 64;

    public static HopTimer start(long nowNs) {
        return new HopTimer(micros(nowNs), Transit.NONE, false);
    }

    /** Returns the time since the stamp. If that is another node's, this includes the difference between the two clocks. */
    public int elapsedUs(long nowNs) {
        return micros(nowNs) - stampUs;
    }

    /** Goes on timing a frame that was read {@code lateUs} later than it could have been, and is now passed on. */
    public HopTimer forward(int lateUs, long nowNs) {
        var sum = new Transit(transit.queuedUs(), transit.approachUs() + lateUs, transit.forwardingUs());
        return new HopTimer(micros(nowNs), sum, true);
    }

    static HopTimer read(ByteBuffer in) {
        return new HopTimer(
                in.getInt(),
                new Transit(in.getChar() * UNIT_US, in.getChar() * UNIT_US, in.getChar() * UNIT_US),
                false);
    }

    void write(ByteBuf out, long nowNs) {
        int waitedUs = elapsedUs(nowNs);
        out.writeInt(micros(nowNs))
                .writeChar(units(forwarded ? transit.queuedUs() : waitedUs))
                .writeChar(units(transit.approachUs()))
                .writeChar(units(forwarded ? transit.forwardingUs() + waitedUs : 0));
    }

    private static int units(int us) {
        return Math.clamp(us / UNIT_US, 0, Character.MAX_VALUE);
    }

    private static int micros(long ns) {
        return (int) (ns / 1_000);
    }
}
