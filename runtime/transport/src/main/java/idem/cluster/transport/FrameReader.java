package idem.cluster.transport;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a stream into frames. A header's length is only a claim, so a large body gets its memory as its bytes arrive. A
 * small one is copied once, from the socket's buffer into the array that is handed on.
 */
final class FrameReader {
    private static final Frame.Kind[] KINDS = Frame.Kind.values();
    private static final Service[] SERVICES = Service.values();

    private static final int STOPS_OFFSET = 6;

    /** The most that a connection is given on a header's word. */
    private static final int TRUSTED_BYTES = 256 << 10;

    /** Growing by this much at a time copies at most a seventh of a body again. */
    private static final int GROWTH = 8;

    private final ByteBuffer header = ByteBuffer.allocate(Frame.LONGEST_HEADER_BYTES);
    private @Nullable Frame partial;
    private int length;
    private int filled;
    private boolean skipping;

    /** Consumes input up to the end of the next frame and returns it, or consumes all of it and returns null. */
    @Nullable
    Frame next(ByteBuf in, int maxBodyBytes) throws ProtocolException {
        Frame frame = partial;
        if (frame == null) {
            if (!fillHeader(in, Frame.HEADER_BYTES)
                    || !fillHeader(in, Frame.HEADER_BYTES + Envelope.bytesFor(stops()))) {
                return null;
            }
            frame = begin(maxBodyBytes);
        }
        int taken = Math.min(length - filled, in.readableBytes());
        if (skipping) {
            in.skipBytes(taken);
        } else {
            if (filled + taken > frame.body().length) {
                frame = frame.withBody(Arrays.copyOf(frame.body(), roomFor(filled + taken)));
            }
            in.readBytes(frame.body(), filled, taken);
        }
        filled += taken;
        partial = filled < length ? frame : null;
        return partial == null ? frame : null;
    }

    /** Sizes are counted down from the length, so that the last is exact. */
    private int roomFor(int arrived) {
        int room = length;
        while (room > TRUSTED_BYTES && room / GROWTH >= arrived) {
            room /= GROWTH;
        }
        return room;
    }

    private boolean fillHeader(ByteBuf in, int wanted) {
        int taken = Math.min(wanted - header.position(), in.readableBytes());
        if (taken > 0) {
            in.readBytes(header.array(), header.position(), taken);
            header.position(header.position() + taken);
        }
        return header.position() >= wanted;
    }

    private int stops() throws ProtocolException {
        int stops = header.get(STOPS_OFFSET) & ~Frame.VIA_WORKER;
        if (stops < 0 || stops == 1 || stops > Envelope.MOST_STOPS) {
            throw new ProtocolException("a frame is malformed");
        }
        return stops;
    }

    private Frame begin(int maxBodyBytes) throws ProtocolException {
        header.flip();
        length = header.getInt();
        int kind = Byte.toUnsignedInt(header.get());
        int service = Byte.toUnsignedInt(header.get());
        int stops = stops();
        boolean viaWorker = (header.get() & Frame.VIA_WORKER) != 0;
        int linger = Byte.toUnsignedInt(header.get());
        Label label = new Label(header.getLong(), header.getInt(), header.getInt());
        Envelope envelope = stops == 0 ? null : Envelope.read(header, stops);
        header.clear();
        if (kind >= KINDS.length
                || service >= SERVICES.length
                || linger > Linger.LONGEST_SHIFT
                || (envelope != null && envelope.goesRound())) {
            throw new ProtocolException("a frame is malformed");
        }
        filled = 0;
        // Its sender would take a broken connection for a passing loss, and send it again for ever.
        skipping = length > maxBodyBytes
                && maxBodyBytes > Hello.MAX_BYTES
                && envelope != null
                && KINDS[kind] == Frame.Kind.MESSAGE;
        if (skipping) {
            String why =
                    "a message of " + (length >> 20) + " MiB came to a node that takes at most " + (maxBodyBytes >> 20)
                            + " MiB, which is half its heap; give nodes a larger heap, or send less at once";
            return new Frame(
                    Frame.Kind.OVERSIZED,
                    SERVICES[service],
                    label,
                    why.getBytes(StandardCharsets.UTF_8),
                    envelope,
                    Linger.NONE,
                    null);
        }
        if (length < 0 || length > maxBodyBytes) {
            throw new ProtocolException("a frame is over the limit of " + maxBodyBytes + " bytes");
        }
        return new Frame(
                KINDS[kind],
                SERVICES[service],
                label,
                new byte[roomFor(0)],
                envelope,
                new Linger(linger),
                null,
                viaWorker);
    }
}
