package idem.engine.links;

import idem.engine.wire.PacketKind;
import java.util.OptionalLong;

/** The receiving end of a link, for one incarnation of the sender. */
final class InLink {
    private static final int ACK_EVERY_BYTES = OutLink.WINDOW_BYTES / 4;

    /** Leaves time for the rest of a burst to come. */
    private static final long UNASKED_ACK_AFTER_NS = 150_000_000;

    /** Hundreds of logs may be replayed at once, so each starts with little room, which grows by what has come. */
    static final int LEAST_REPLAY_ROOM_BYTES = 32 << 10;

    private final PacketBuffer packetBuffer;
    private final Header.Route route;
    private final LingerEstimator slack = new LingerEstimator();
    private long taken;
    private long takenAtCheckpoint;
    private long unackedBytes;
    private long ackedTaken;
    private OptionalLong owedSinceNs = OptionalLong.empty();
    private boolean heard;
    private int round;
    private int roundOfLastGap = -1;
    private long replayEnd;
    private long replaySpanNs;
    private long replayRoomBytes = LEAST_REPLAY_ROOM_BYTES;
    private boolean holdsReplay;

    InLink(PacketBuffer packetBuffer, Header.Route route, long taken) {
        this.taken = taken;
        ackedTaken = taken;
        this.packetBuffer = packetBuffer;
        this.route = route;
    }

    int senderIncarnation() {
        return route.peerOwner().incarnation();
    }

    long taken() {
        return taken;
    }

    /** Takes a batch or probe, answers if need be, and says whether it is the next batch in order. */
    boolean take(byte[] packet, int bodyBytes, int checkpointed) {
        // What the sender has trimmed is in the checkpoint that this shard started from.
        taken = Math.max(taken, Header.getLong(packet, Header.FLOOR));
        long number = Header.getLong(packet, Header.COUNT);
        round = Header.getInt(packet, Header.ROUND);
        boolean probe = PacketKind.of(packet) == PacketKind.PROBE;
        boolean gap = number > taken;
        boolean next = !probe && number == taken;
        long namedEnd = probe ? Header.getLong(packet, Header.FLOOR) + Header.getInt(packet, Header.REPLAY_LENGTH) : 0;
        boolean beginsReplay = namedEnd > Math.max(replayEnd, taken);
        if (next) {
            taken++;
            replayRoomBytes += isReplaying() && !holdsReplay ? Header.BATCH_BYTES + bodyBytes : 0;
        } else if (beginsReplay) {
            replayEnd = namedEnd;
            replaySpanNs = 1_000_000L * Header.getInt(packet, Header.REPLAY_SPAN);
        }
        unackedBytes += Header.BATCH_BYTES + bodyBytes;
        boolean opensWindow = !isReplaying() && (unackedBytes >= ACK_EVERY_BYTES || (next && taken == replayEnd));
        if (probe || (gap ? round != roundOfLastGap : opensWindow)) {
            // A sender whose receiver has a new owner sends nothing until its first probe is answered.
            acknowledge(checkpointed, gap, probe && !gap && heard && !beginsReplay ? Links.UPKEEP_LINGER_NS : 0);
            roundOfLastGap = gap ? round : roundOfLastGap;
        }
        heard = true;
        return next;
    }

    /** Hears the least time that any request of the latest batch will wait here. */
    void observe(long slackNs, long nowNs, int checkpointed) {
        int beforeNs = slack.lingerNs();
        if (slack.observe(slackNs, nowNs)) {
            acknowledge(checkpointed, false, slack.lingerNs() < beforeNs ? 0 : slack.lingerNs());
        }
    }

    boolean isReplaying() {
        return taken < replayEnd;
    }

    long replaySpanNs() {
        return replaySpanNs;
    }

    /** Asks for at most so much more of a replay, or stops it with 0. */
    void pace(long mostBytes, int checkpointed) {
        boolean hold = mostBytes == 0;
        if (hold != holdsReplay || (!hold && owesAck())) {
            holdsReplay = hold;
            replayRoomBytes = Math.max(LEAST_REPLAY_ROOM_BYTES, Math.min(replayRoomBytes, mostBytes));
            acknowledge(checkpointed, false, 0);
        }
    }

    boolean owesAck() {
        return ackedTaken < taken;
    }

    /** Tells the sender at leisure what has come, so that its checkpoint need not ask. Call it until nothing is owed. */
    void acknowledgeUnasked(int checkpointed, long nowNs) {
        if (owedSinceNs.isEmpty()) {
            owedSinceNs = OptionalLong.of(nowNs);
        } else if (nowNs - owedSinceNs.getAsLong() >= UNASKED_ACK_AFTER_NS) {
            acknowledge(checkpointed, false, Links.IDLE_LINGER_NS);
        }
    }

    long lingerNs() {
        return slack.lingerNs();
    }

    void checkpoint() {
        takenAtCheckpoint = taken;
    }

    private void acknowledge(int checkpointed, boolean gap, long lingerNs) {
        byte[] ack = route.stamp(new byte[Header.ACK_BYTES], PacketKind.ACK, round, taken, takenAtCheckpoint);
        Header.setInt(ack, Header.EPOCH, checkpointed);
        Header.setInt(ack, Header.GAP, gap ? 1 : 0);
        Header.setInt(ack, Header.LINGER, slack.lingerNs());
        long roomBytes = !isReplaying() ? Integer.MAX_VALUE : holdsReplay ? 0 : replayRoomBytes;
        Header.setInt(ack, Header.ROOM, Math.clamp(roomBytes, 0, Integer.MAX_VALUE));
        packetBuffer.add(route.peerOwner().node(), ack, lingerNs);
        ackedTaken = taken;
        owedSinceNs = OptionalLong.empty();
        // An ack that lingers must not stand in for one that the sender's window is waiting for.
        unackedBytes = lingerNs > Links.UPKEEP_LINGER_NS ? unackedBytes : 0;
    }
}
