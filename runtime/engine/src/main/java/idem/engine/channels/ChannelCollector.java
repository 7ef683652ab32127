package idem.engine.channels;

import idem.engine.links.Links;
import idem.verifier.program.ObjectIds;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * Forgets the channels of children that are no longer needed, which is also how a child learns that it may go.
 *
 * <p>An inbox is all that tells a repeat from a new request, so it may go only when its sender can never send again,
 * even in a replay: the sender was done with the channel in a committed checkpoint, and no batch in that checkpoint has
 * any of its words.
 *
 * <p>A child that has retired has sent all that it ever will, in any replay. So it was done with a channel in the committed
 * checkpoint if it has sent nothing there since, even though it was alive then. That lets a chain go without a commit for each link.
 */
public final class ChannelCollector {
    private final SendTable sends;
    private final Links links;
    private final Set<Channel> unreferenced = new HashSet<>();

    /** An outbox that may be forgotten some day. */
    static final class Candidate {
        private final Outbox outbox;

        /** Its position in this incarnation's latest checkpoint, and in its latest committed one, or -1 if it is not there. */
        private long checkpointedPosition = -1;

        private long committedPosition = -1;

        Candidate(Outbox outbox) {
            this.outbox = outbox;
        }

        private boolean isAsCommitted() {
            return outbox.written() == committedPosition;
        }
    }

    public ChannelCollector(SendTable sends, Links links) {
        this.sends = sends;
        this.links = links;
    }

    /** Notes the channels that are done with, just after a checkpoint has marked those with references. */
    public void checkpoint(LongPredicate isAlive) {
        unreferenced.clear();
        sends.overdrafts.keySet().removeIf(sender -> !isAlive.test(sender));
        for (Candidate candidate : sends.collectable.values()) {
            Outbox outbox = candidate.outbox;
            if (ChannelTable.isFromParent(outbox.channel()) && !outbox.referenced) {
                unreferenced.add(outbox.channel());
            }
            outbox.referenced = false;
            candidate.checkpointedPosition = outbox.position;
        }
    }

    /** Call once that checkpoint is committed and the links are trimmed. */
    public void commit(LongPredicate isAlive) {
        for (Candidate candidate : List.copyOf(sends.collectable.values())) {
            Outbox outbox = candidate.outbox;
            candidate.committedPosition = candidate.checkpointedPosition;
            long sender = outbox.sender;
            boolean retired = ObjectIds.isChild(sender) && !isAlive.test(sender);
            if (retired ? candidate.isAsCommitted() : unreferenced.contains(outbox.channel())) {
                var _ = forgetIfDurable(outbox);
            }
        }
        unreferenced.clear();
    }

    /** Hears that a child has retired, once its last turn has ended. It has spawned so many {@code children}. */
    public void retired(long child, long children) {
        for (long k = 0; k < children; k++) {
            Candidate candidate = sends.collectable.get(Channel.requests(child, ObjectIds.child(child, k)));
            if (candidate != null && candidate.isAsCommitted() && forgetIfDurable(candidate.outbox)) {
                sends.hurryNotes(candidate.outbox);
            }
        }
    }

    private boolean forgetIfDurable(Outbox outbox) {
        boolean durable = sends.isLocal(outbox) || links.isDurable(outbox.receiverShard, outbox.lastBatch);
        if (durable) {
            sends.forget(outbox);
        }
        return durable;
    }
}
