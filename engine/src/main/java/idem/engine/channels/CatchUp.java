package idem.engine.channels;

import idem.engine.wire.WordBuffer;
import idem.engine.wire.WordCursor;
import java.util.HashMap;
import java.util.Map;

/**
 * How far a shard's replay must get before its results can be trusted. A receiver can compare a replay with what it had
 * only once that has all come again, and results must not be saved meanwhile. So receivers tell a shard that has started
 * again how much they have, and it compares that as it gets there.
 */
public final class CatchUp {
    private final Map<Channel, Mark> ahead = new HashMap<>();
    private boolean diverged;

    /** How far a receiver has got on a channel. */
    record Mark(Channel channel, long position, long hash) {
        static Mark read(WordCursor in) {
            return new Mark(Channel.read(in), in.getLong(), in.getLong());
        }

        void write(WordBuffer out) {
            channel.write(out);
            out.putLong(position).putLong(hash);
        }
    }

    CatchUp() {}

    /** A replay that differs is never done. Its receiver then fails the run, or else the audit of the end does. */
    public boolean isDone() {
        return ahead.isEmpty() && !diverged;
    }

    public boolean hasDiverged() {
        return diverged;
    }

    /** Takes a mark for an outbox that has sent so much. One that it has passed is left to the receiver. */
    void hear(Mark mark, long position, long hash) {
        if (mark.position > position) {
            ahead.merge(mark.channel, mark, (one, other) -> one.position > other.position ? one : other);
        }
        diverged |= mark.position == position && mark.hash != hash;
    }

    /** Hears that an outbox's words are about to leave. */
    void pass(Outbox outbox) {
        Mark mark = ahead.isEmpty() ? null : ahead.get(outbox.channel);
        if (mark != null && mark.position <= outbox.position + outbox.positions()) {
            ahead.remove(outbox.channel);
            int repeated = (int) (mark.position - outbox.position);
            diverged |= outbox.hash + StreamHash.of(outbox.array(), repeated, outbox.position) != mark.hash;
        }
    }
}
