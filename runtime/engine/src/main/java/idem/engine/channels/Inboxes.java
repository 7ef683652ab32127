package idem.engine.channels;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shard's inboxes by channel. Every segment is looked up here, long after the last of its channel. A general map would
 * miss the cache three more times for each.
 */
final class Inboxes {
    /** Open addressing, at most half full. */
    private @Nullable Inbox[] slots = new Inbox[16];

    /** The hash of each slot's channel, so that a probe touches no inbox but the one that it finds. */
    private int[] hashes = new int[slots.length];

    private int size;

    /** It only keeps the JIT from leaving {@link #prefetch} out. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchedSum;

    int size() {
        return size;
    }

    @Nullable
    Inbox find(long sender, long receiver, boolean replies) {
        return slots[slotOf(sender, receiver, replies)];
    }

    @Nullable
    Inbox find(Channel channel) {
        return slots[slotOf(channel)];
    }

    /** Reads into the cache where the channels with these hashes most likely are. */
    void prefetch(int[] channelHashes, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            int slot = channelHashes[i] & (slots.length - 1);
            sum += hashes[slot] + (slots[slot] == null ? 0 : 1);
        }
        for (int i = 0; i < count; i++) {
            int slot = channelHashes[i] & (slots.length - 1);
            Inbox inbox = slots[hashes[slot] == channelHashes[i] ? slot : after(slot)];
            sum += inbox == null ? 0 : inbox.touch();
        }
        prefetchedSum = sum;
    }

    /** Adds an inbox whose channel has none. */
    void add(Inbox inbox) {
        if (2 * ++size > slots.length) {
            List<Inbox> all = list();
            slots = new Inbox[2 * slots.length];
            hashes = new int[slots.length];
            all.forEach(this::place);
        }
        place(inbox);
    }

    void remove(Channel channel) {
        int slot = slotOf(channel);
        if (slots[slot] == null) {
            return;
        }
        size--;
        slots[slot] = null;
        // Those that had been pushed past it are placed again.
        for (slot = after(slot); slots[slot] != null; slot = after(slot)) {
            Inbox next = requireNonNull(slots[slot]);
            slots[slot] = null;
            place(next);
        }
    }

    List<Inbox> list() {
        List<Inbox> all = new ArrayList<>(size);
        for (Inbox inbox : slots) {
            if (inbox != null) {
                all.add(inbox);
            }
        }
        return all;
    }

    private void place(Inbox inbox) {
        int slot = slotOf(inbox.sender, inbox.receiver, inbox.replies);
        slots[slot] = inbox;
        hashes[slot] = Channel.hashOf(inbox.sender, inbox.receiver, inbox.replies);
    }

    private int slotOf(Channel channel) {
        return slotOf(channel.sender(), channel.receiver(), channel.replies());
    }

    /** Returns the slot that has the channel's inbox, or else the free one where it belongs. */
    private int slotOf(long sender, long receiver, boolean replies) {
        int hash = Channel.hashOf(sender, receiver, replies);
        int slot = hash & (slots.length - 1);
        for (Inbox held; (held = slots[slot]) != null; slot = after(slot)) {
            if (hashes[slot] == hash && held.isOf(sender, receiver, replies)) {
                break;
            }
        }
        return slot;
    }

    private int after(int slot) {
        return (slot + 1) & (slots.length - 1);
    }
}
