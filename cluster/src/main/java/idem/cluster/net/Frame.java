package idem.cluster.net;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;

/**
 * One unit on a connection. Numbers are big-endian.
 *
 * <pre>
 * 0        4      5         6          14         18       22
 * +--------+------+---------+----------+----------+--------+------------------+
 * | length | kind | service | tag      | fromNode | toNode | length bytes ... |
 * +--------+------+---------+----------+----------+--------+------------------+
 * </pre>
 *
 * The last three numbers are a message's {@link Label}. In a request and in its answer, the tag is the call's number.
 */
record Frame(Kind kind, Service service, Label label, byte[] body) {
    static final int HEADER_BYTES = 22;

    enum Kind {
        HELLO,
        TURNED_AWAY,
        MESSAGE,
        REQUEST,
        REPLY,
        FAILURE
    }

    static Frame ofCall(Kind kind, Service service, long call, byte[] body) {
        return new Frame(kind, service, new Label(call, 0, 0), body);
    }

    static Frame ofHandshake(Kind kind, String text) {
        return new Frame(kind, Service.MEMBERSHIP, Label.NONE, text.getBytes(StandardCharsets.UTF_8));
    }

    long call() {
        return label.run();
    }

    String text() {
        return new String(body, StandardCharsets.UTF_8);
    }

    long wireBytes() {
        return (long) HEADER_BYTES + body.length;
    }

    @SuppressWarnings("EnumOrdinal") // The handshake has shown that both ends are the same build.
    void writeHeader(ByteBuf out) {
        out.writeInt(body.length).writeByte(kind.ordinal()).writeByte(service.ordinal());
        out.writeLong(label.run()).writeInt(label.fromNode()).writeInt(label.toNode());
    }
}
