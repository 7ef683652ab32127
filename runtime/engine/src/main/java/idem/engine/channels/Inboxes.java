package idem.engine.channels;

import org.jspecify.annotations.Nullable;

/** A shard's inboxes by channel. Every segment is looked up here, long after the last of its channel. */
final class Inboxes extends HashedSlots<Inbox> {
    /** It only keeps the JIT from leaving {@link #prefetch} out. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchedSum;

    @Nullable
    Inbox find(long sender, long receiver, boolean replies) {
        return at(slotOf(sender, receiver, replies));
    }

    @Nullable
    Inbox find(Channel channel) {
        return find(channel.sender(), channel.receiver(), channel.replies());
    }

    /** Reads into the cache where the channels with these hashes most likely are. */
    void prefetch(int[] channelHashes, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            int slot = firstSlotOf(channelHashes[i]);
            sum += hashAt(slot) + (isFree(slot) ? 0 : 1);
        }
        for (int i = 0; i < count; i++) {
            int slot = firstSlotOf(channelHashes[i]);
            Inbox inbox = at(hashAt(slot) == channelHashes[i] ? slot : after(slot));
            sum += inbox == null ? 0 : inbox.touch();
        }
        prefetchedSum = sum;
    }

    /** Adds an inbox whose channel has none. */
    void add(Inbox inbox) {
        add(inbox, Channel.hashOf(inbox.sender, inbox.receiver, inbox.replies));
    }

    void remove(Channel channel) {
        var _ = clear(slotOf(channel.sender(), channel.receiver(), channel.replies()));
    }

    /** Returns the slot that has the channel's inbox, or else a free one. */
    private int slotOf(long sender, long receiver, boolean replies) {
        int hash = Channel.hashOf(sender, receiver, replies);
        int slot = nextWith(hash, firstSlotOf(hash));
        for (Inbox held; (held = at(slot)) != null && !held.isOf(sender, receiver, replies); ) {
            slot = nextWith(hash, after(slot));
        }
        return slot;
    }
}
