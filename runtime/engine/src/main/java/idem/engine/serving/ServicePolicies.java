package idem.engine.serving;

import idem.api.Selective;
import idem.api.Sender;
import idem.engine.channels.Channel;
import idem.engine.channels.ChannelTable;
import idem.engine.channels.Inbox;
import idem.engine.channels.SendTable;
import idem.engine.frames.ContinuationContext;
import org.jspecify.annotations.Nullable;

/** Decides whom an object serves next. The answer depends on the object's history alone, never on what has arrived. */
final class ServicePolicies {
    /** Looking through this many inboxes misses the cache less often than a look in the shard's map does. */
    private static final int FEW_SENDERS = 8;

    private ServicePolicies() {}

    /**
     * Returns the inbox that an object between requests must serve or wait for, or null if it will never serve again.
     * It throws what the program's {@code nextSender} throws.
     */
    static @Nullable Inbox next(ActiveObject object, ChannelTable channelTable, SendTable sends) {
        if (object.fromWiring != null || object.fromSelf != null) {
            Inbox own = object.chosen == ActiveObject.NOT_CHOSEN ? wiringOrSelf(object, sends) : null;
            if (own != null) {
                return own;
            }
        }
        if (object.merge != null) {
            return object.merge.next();
        }
        if (object.state instanceof Selective selective) {
            if (object.chosen == ActiveObject.NOT_CHOSEN) {
                if (object.recording != null) {
                    object.recording.askedForSender();
                }
                object.chosen = ask(selective);
                var _ = object.sealSpool();
                sends.deliverLocally();
            }
            return from(object, object.chosen, channelTable);
        }
        return object.inboxes.length == 0 ? null : object.inboxes[0];
    }

    /** Returns the inbox for a sender that the program has named, or null if that one can never send here. */
    static @Nullable Inbox from(ActiveObject object, long sender, ChannelTable channelTable) {
        if (object.inboxes.length <= FEW_SENDERS) {
            for (Inbox inbox : object.inboxes) {
                if (inbox.sender() == sender) {
                    return inbox;
                }
            }
        }
        return sender < 0 ? null : channelTable.existingInbox(Channel.requests(sender, object.id));
    }

    private static @Nullable Inbox wiringOrSelf(ActiveObject object, SendTable sends) {
        if (object.fromWiring != null) {
            if (!object.fromWiring.isEmpty()) {
                return object.fromWiring;
            }
            object.fromWiring = null;
        }
        if (object.fromSelf == null) {
            return null;
        }
        sends.deliverLocally();
        return object.fromSelf.isEmpty() ? null : object.fromSelf;
    }

    private static long ask(Selective selective) {
        ContinuationContext context = ContinuationContext.current();
        context.pin();
        try {
            Sender sender = selective.nextSender();
            return sender == null || sender.id() < 0 ? ActiveObject.NOBODY : sender.id();
        } finally {
            context.unpin();
        }
    }
}
