package idem.engine.channels;

import idem.engine.links.Links;
import idem.verifier.program.ObjectIds;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Forgets the channels of children that are no longer needed, which is also how a child learns that it may go.
 *
 * <p>An inbox is all that tells a repeat from a new request, so it may go only when its sender can never send again,
 * even in a replay: the sender was done with the channel in a committed checkpoint, and no batch in that checkpoint has
 * any of its words.
 */
public final class Sweeper {
    private final Post post;
    private final Links links;
    private final List<Outbox> done = new ArrayList<>();

    public Sweeper(Post post, Links links) {
        this.post = post;
        this.links = links;
    }

    /** Notes the channels that are done with, just after a checkpoint has marked those with references. */
    public void checkpoint(LongPredicate isAlive) {
        done.clear();
        post.overdrafts.keySet().removeIf(sender -> !isAlive.test(sender));
        for (Outbox outbox : post.outboxes()) {
            long sender = outbox.channel.sender();
            if ((Post.isFromParent(outbox.channel) && !outbox.referenced)
                    || (ObjectIds.isChild(sender) && !isAlive.test(sender))) {
                done.add(outbox);
            }
            outbox.referenced = false;
        }
    }

    /** Call once that checkpoint is committed and the links are trimmed. */
    public void commit() {
        for (Outbox outbox : done) {
            if (post.isLocal(outbox) || links.isDurable(outbox.receiverShard, outbox.lastBatch)) {
                post.forget(outbox);
            }
        }
        done.clear();
    }
}
