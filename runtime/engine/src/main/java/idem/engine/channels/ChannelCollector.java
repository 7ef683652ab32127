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
    private final ChannelTable channelTable;
    private final Links links;
    private final Set<Channel> unreferenced = new HashSet<>();

    public ChannelCollector(ChannelTable channelTable, Links links) {
        this.channelTable = channelTable;
        this.links = links;
    }

    /** Notes the channels that are done with, just after a checkpoint has marked those with references. */
    public void checkpoint(LongPredicate isAlive) {
        unreferenced.clear();
        channelTable.overdrafts.keySet().removeIf(sender -> !isAlive.test(sender));
        for (Outbox outbox : channelTable.outboxes()) {
            if (ChannelTable.isFromParent(outbox.channel) && !outbox.referenced) {
                unreferenced.add(outbox.channel);
            }
            outbox.referenced = false;
            outbox.checkpointedPosition = outbox.position;
        }
    }

    /** Call once that checkpoint is committed and the links are trimmed. */
    public void commit(LongPredicate isAlive) {
        for (Outbox outbox : List.copyOf(channelTable.outboxes())) {
            outbox.committedPosition = outbox.checkpointedPosition;
            long sender = outbox.channel.sender();
            boolean retired = ObjectIds.isChild(sender) && !isAlive.test(sender);
            if (retired ? isAsCommitted(outbox) : unreferenced.contains(outbox.channel)) {
                var _ = forgetIfDurable(outbox);
            }
        }
        unreferenced.clear();
    }

    /** Hears that a child has retired, once its last turn has ended. It has spawned so many {@code children}. */
    public void retired(long child, long children) {
        for (long k = 0; k < children; k++) {
            Outbox outbox = channelTable.outboxes.get(Channel.requests(child, ObjectIds.child(child, k)));
            if (outbox != null && isAsCommitted(outbox) && forgetIfDurable(outbox)) {
                channelTable.hurryNotes(outbox);
            }
        }
    }

    private static boolean isAsCommitted(Outbox outbox) {
        return outbox.position == outbox.committedPosition && outbox.size() == 0;
    }

    private boolean forgetIfDurable(Outbox outbox) {
        boolean durable = channelTable.isLocal(outbox) || links.isDurable(outbox.receiverShard, outbox.lastBatch);
        if (durable) {
            channelTable.forget(outbox);
        }
        return durable;
    }
}
