package idem.engine.wire;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** The first word of every packet that a host receives. Words are little-endian. */
public enum PacketKind {
    /** From the coordinator; an encoded record follows. */
    DIRECTION,
    BATCH,
    PROBE,
    ACK,
    SUBSCRIPTION,
    VALUES,
    REFERRAL,
    /** Asks a host whether it can be reached. */
    KNOCK,
    ECHO,
    /** Tasks or their results; an encoded record follows. */
    LOAN,
    /** About remembered tasks; an encoded record follows. */
    CACHE;

    private static final PacketKind[] ALL = values();

    public static PacketKind of(byte[] packet) {
        if (packet.length < Integer.BYTES || packet[0] < 0 || packet[0] >= ALL.length) {
            throw new MalformedException("not a packet of the engine's");
        }
        return ALL[packet[0]];
    }

    /** Returns what follows the first word. */
    public static byte[] body(byte[] packet) {
        return Arrays.copyOfRange(packet, Integer.BYTES, packet.length);
    }

    public byte[] wrap(byte[] body) {
        return ByteBuffer.allocate(Integer.BYTES + body.length)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(code())
                .put(body)
                .array();
    }

    @SuppressWarnings("EnumOrdinal") // The order is part of the protocol.
    public int code() {
        return ordinal();
    }
}
