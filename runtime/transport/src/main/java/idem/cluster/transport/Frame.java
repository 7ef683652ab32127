package idem.cluster.transport;

import idem.engine.ports.SharedBytes;
import idem.engine.ports.Transit;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * One unit on a connection. Numbers are big-endian.
 *
 * <pre>
 * 0        4      5         6       7        8     16         20       24
 * +--------+------+---------+-------+--------+-----+----------+--------+----------+------------------+
 * | length | kind | service | stops | linger | tag | fromNode | toNode | envelope | length bytes ... |
 * +--------+------+---------+-------+--------+-----+----------+--------+----------+------------------+
 * </pre>
 *
 * The last three numbers are a message's {@link Label}. In a request and in its answer, the tag is the call's number.
 * Only a routed frame has stops, and an {@link Envelope}. A sender may share the {@code rest} of its body, and may then send the
 * frame only once. The receiver gets one array.
 *
 * @param viaWorker whether a node with a worker's certificate has written it or passed it on, or the request that it answers. The next node
 *     marks it so, in a bit beside the number of stops.
 */
public record Frame(
        Kind kind,
        Service service,
        Label label,
        byte[] body,
        @Nullable Envelope envelope,
        Linger linger,
        @Nullable SharedBytes rest,
        boolean viaWorker) {
    static final int HEADER_BYTES = 24;
    static final int VIA_WORKER = 0x40;
    static final int LONGEST_HEADER_BYTES = HEADER_BYTES + Envelope.bytesFor(Envelope.MOST_STOPS);

    private static final byte[] NOTHING = {};

    public enum Kind {
        HELLO,
        TURNED_AWAY,
        MESSAGE,
        REQUEST,
        REPLY,
        FAILURE,
        /** Carries only its envelope, and is in no hurry. */
        RECEIPT,
        /** Tries a path, and is answered at once along the same one. */
        SCOUT,
        SCOUT_BACK,
        /** Follows a broken connection. It is answered like a scout, and by a numbered one, so that both ends see any loss. */
        RESUME,
        /** A routed message that is neither numbered nor confirmed. */
        DATAGRAM,
        /** Goes on in place of a routed message that a node had no room for. Its body says so, in words. */
        OVERSIZED,
        /** Tells a neighbour that a node next to both has fallen silent. Its tag is the key of that node's address. */
        WARNING
    }

    public Frame(
            Kind kind,
            Service service,
            Label label,
            byte[] body,
            @Nullable Envelope envelope,
            Linger linger,
            @Nullable SharedBytes rest) {
        this(kind, service, label, body, envelope, linger, rest, false);
    }

    public Frame(Kind kind, Service service, Label label, byte[] body) {
        this(kind, service, label, body, null, Linger.NONE, null);
    }

    public static Frame ofSignal(Kind kind) {
        return new Frame(kind, Service.HOST, Label.NONE, NOTHING);
    }

    public static Frame ofCall(Kind kind, Service service, long call, byte[] body) {
        return new Frame(kind, service, new Label(call, 0, 0), body);
    }

    static Frame ofHandshake(Kind kind, String text) {
        return new Frame(kind, Service.MEMBERSHIP, Label.NONE, text.getBytes(StandardCharsets.UTF_8));
    }

    public Frame in(Envelope wrapping) {
        return new Frame(kind, service, label, body, wrapping, linger, rest, viaWorker);
    }

    public Frame lingering(Linger wait) {
        return new Frame(kind, service, label, body, envelope, wait, rest, viaWorker);
    }

    /** Marks it as {@link #viaWorker}, unless it has come from one that {@link Principal#mayLead}. */
    public Frame cameFrom(Principal last) {
        return last.mayLead() ? this : new Frame(kind, service, label, body, envelope, linger, rest, true);
    }

    Frame withBody(byte[] other) {
        return new Frame(kind, service, label, other, envelope, linger, rest, viaWorker);
    }

    Frame followedBy(@Nullable SharedBytes more) {
        return new Frame(kind, service, label, body, envelope, linger, more, viaWorker);
    }

    /** Returns a frame that may be sent besides this one, and must otherwise be released. */
    Frame sharedAgain() {
        return rest == null || !rest.hasOwner() ? this : followedBy(rest.part(rest.start(), rest.length()));
    }

    void release() {
        if (rest != null) {
            rest.release();
        }
    }

    /** Returns the frame as its receiver gets it. */
    public Frame whole() {
        return rest == null
                ? this
                : new Frame(kind, service, label, rest.copyAfter(body), envelope, linger, null, viaWorker);
    }

    public int bodyBytes() {
        return body.length + (rest == null ? 0 : rest.length());
    }

    /** Writes {@code count} bytes of the body, of which so many have been {@code written} before. */
    void writeBody(ByteBuf out, int written, int count) {
        int own = Math.clamp(body.length - written, 0, count);
        if (own > 0) {
            out.writeBytes(body, written, own);
        }
        if (rest != null && written + count >= body.length) {
            out.writeBytes(rest.array(), rest.start() + written + own - body.length, count - own);
            if (written + count == bodyBytes()) {
                rest.release();
            }
        }
    }

    public Transit transit() {
        return envelope == null ? Transit.NONE : envelope.timer().transit();
    }

    public long call() {
        return label.run();
    }

    public String text() {
        return new String(body, StandardCharsets.UTF_8);
    }

    public long wireBytes() {
        return (long) headerBytes() + bodyBytes();
    }

    int headerBytes() {
        return HEADER_BYTES + Envelope.bytesFor(stops());
    }

    @SuppressWarnings("EnumOrdinal") // The handshake has shown that both ends have the same protocol.
    void writeHeader(ByteBuf out, long nowNs) {
        out.writeInt(bodyBytes())
                .writeByte(kind.ordinal())
                .writeByte(service.ordinal())
                .writeByte(stops() | (viaWorker ? VIA_WORKER : 0))
                .writeByte(linger.shift());
        out.writeLong(label.run()).writeInt(label.fromNode()).writeInt(label.toNode());
        if (envelope != null) {
            envelope.write(out, nowNs);
        }
    }

    private int stops() {
        return envelope == null ? 0 : envelope.stops().length;
    }
}
