package idem.engine.links;

import idem.engine.run.Owner;
import idem.engine.wire.PacketKind;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The start of every packet between two shards.
 *
 * <pre>
 * byte  0     4         8               12          16                20     24    32      40             48     52
 *       kind  to shard  to incarnation  from shard  from incarnation  round  time
 * BATCH                                                                            number  log start      taint  body ...
 * PROBE                                                                            sent    log start      length of replay, its span
 * ACK                                                                              taken   at checkpoint  its epoch, gap, linger, room
 * </pre>
 *
 * The round counts how often the sender has gone back, so that it goes back only once for each loss. The time is
 * when it left, by the {@link idem.engine.trace.RunClock}. The replay is so many batches from the log's start, which were sent to or by an earlier
 * incarnation. Until those have come, the room limits the bytes that may be on their way. Its span is how many milliseconds an earlier
 * receiver ran after its checkpoint. A batch has no body if its receiver has had
 * all of that from an earlier incarnation of the sender. The taint is the sender's {@link idem.engine.run.Taint} when it left.
 */
public final class Header {
    public static final int BATCH_BYTES = 52;

    static final int ROUND = 20;
    static final int TIME = 24;
    static final int COUNT = 32;
    static final int FLOOR = 40;
    static final int TAINT = 48;
    static final int EPOCH = 48;
    static final int GAP = 52;
    static final int LINGER = 56;
    static final int ROOM = 60;
    static final int REPLAY_LENGTH = 48;
    static final int REPLAY_SPAN = 52;
    static final int PROBE_BYTES = 56;
    static final int ACK_BYTES = 64;

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Header() {}

    public static int toShard(byte[] packet) {
        return getInt(packet, 4);
    }

    public static int toIncarnation(byte[] packet) {
        return getInt(packet, 8);
    }

    public static int fromShard(byte[] packet) {
        return getInt(packet, 12);
    }

    public static int fromIncarnation(byte[] packet) {
        return getInt(packet, 16);
    }

    public static int taint(byte[] batch) {
        return getInt(batch, TAINT);
    }

    public static long sentUs(byte[] packet) {
        return getLong(packet, TIME);
    }

    static void setSentUs(byte[] packet, long timeUs) {
        LONG.set(packet, TIME, timeUs);
    }

    /** The two ends of a link, as seen from one of them. */
    record Route(int shard, int incarnation, int peer, Owner peerOwner) {
        byte[] stamp(byte[] packet, PacketKind kind, int round, long count, long floor) {
            setInt(packet, 0, kind.code());
            setInt(packet, 4, peer);
            setInt(packet, 8, peerOwner.incarnation());
            setInt(packet, 12, shard);
            setInt(packet, 16, incarnation);
            setInt(packet, ROUND, round);
            LONG.set(packet, COUNT, count);
            LONG.set(packet, FLOOR, floor);
            return packet;
        }
    }

    static int getInt(byte[] packet, int offset) {
        return (int) INT.get(packet, offset);
    }

    static void setInt(byte[] packet, int offset, int value) {
        INT.set(packet, offset, value);
    }

    static void setLong(byte[] packet, int offset, long value) {
        LONG.set(packet, offset, value);
    }

    static long getLong(byte[] packet, int offset) {
        return (long) LONG.get(packet, offset);
    }
}
