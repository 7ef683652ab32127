package idem.engine.channels;

import idem.engine.wire.WordBuffer;
import idem.engine.wire.WordCursor;
import idem.verifier.program.ObjectIds;
import java.util.function.LongToIntFunction;

/** Names a stream: the requests of one object to another, or its replies to the other's. */
public record Channel(long sender, long receiver, boolean replies) {
    /** Stands for the sender of a merge's sorted queue. */
    static final long SORTED = -2;

    /** Less a shard's number, this stands for the receiver of a mark channel to that shard. */
    private static final long MARKS = -16;

    private static final long SPREAD = 0x9E3779B97F4A7C15L;

    public static Channel requests(long sender, long receiver) {
        return new Channel(sender, receiver, false);
    }

    /** Names the queue of what a merged object has taken from its senders and put in order, but not yet served. */
    public static Channel sorted(long receiver) {
        return new Channel(SORTED, receiver, false);
    }

    /** Names one of the {@link MarkChannels}. It counts as replies, since it needs no credit and no turn of a receiver. */
    static Channel marks(long sender, int shard) {
        return new Channel(sender, MARKS - shard, true);
    }

    public boolean isOfMarks() {
        return isOfMarks(receiver);
    }

    static boolean isOfMarks(long receiver) {
        return receiver <= MARKS;
    }

    int receiverShard(LongToIntFunction shardOf) {
        return isOfMarks() ? (int) (MARKS - receiver) : shardOf.applyAsInt(receiver);
    }

    boolean isSorted() {
        return sender == SORTED;
    }

    static Channel read(WordCursor in) {
        return new Channel(in.getLong(), in.getLong(), in.getInt() != 0);
    }

    void write(WordBuffer out) {
        out.putLong(sender).putLong(receiver).putInt(replies ? 1 : 0);
    }

    /** Digests one end's view of the stream. It is zero while the stream is empty, since the other end may not exist. */
    static long digest(long sender, long receiver, boolean replies, long length, long hash) {
        return length == 0 || sender == SORTED
                ? 0
                : ObjectIds.mix(ObjectIds.mix(identity(sender, receiver, replies) + length) + hash);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Channel that
                && sender == that.sender
                && receiver == that.receiver
                && replies == that.replies;
    }

    @Override
    public int hashCode() {
        return hashOf(sender, receiver, replies);
    }

    static int hashOf(long sender, long receiver, boolean replies) {
        return (int) identity(sender, receiver, replies);
    }

    private static long identity(long sender, long receiver, boolean replies) {
        return ObjectIds.mix(sender * SPREAD + 2 * receiver + (replies ? 1 : 0));
    }
}
