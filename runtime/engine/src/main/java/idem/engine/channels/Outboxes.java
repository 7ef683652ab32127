package idem.engine.channels;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A shard's outboxes by channel. */
final class Outboxes extends HashedSlots<Outbox> {
    /** In the order of their making, which is about that of their places in memory. It may still have some that were removed. */
    private final List<Outbox> inOrder = new ArrayList<>();

    @Nullable
    Outbox find(long sender, long receiver, boolean replies) {
        return at(slotOf(sender, receiver, replies));
    }

    @Nullable
    Outbox find(Channel channel) {
        return find(channel.sender(), channel.receiver(), channel.replies());
    }

    /** Adds an outbox whose channel has none. */
    void add(Outbox outbox) {
        add(outbox, Channel.hashOf(outbox.sender, outbox.receiver(), outbox.replies));
        inOrder.add(outbox);
    }

    void remove(Outbox outbox) {
        outbox.isForgotten = true;
        var _ = clear(slotOf(outbox.sender, outbox.receiver(), outbox.replies));
        if (inOrder.size() > 2 * size()) {
            inOrder.removeIf(each -> each.isForgotten);
        }
    }

    List<Outbox> inOrder() {
        if (inOrder.size() > size()) {
            inOrder.removeIf(each -> each.isForgotten);
        }
        return Collections.unmodifiableList(inOrder);
    }

    /** Returns the slot that has the channel's outbox, or else a free one. */
    private int slotOf(long sender, long receiver, boolean replies) {
        int hash = Channel.hashOf(sender, receiver, replies);
        int slot = nextWith(hash, firstSlotOf(hash));
        for (Outbox held; (held = at(slot)) != null && !held.isOf(sender, receiver, replies); ) {
            slot = nextWith(hash, after(slot));
        }
        return slot;
    }
}
