package idem.engine.channels;

import idem.verifier.program.ObjectIds;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the inboxes for one link's segments. A program that works in rounds sends on the same channels in much the same order
 * each time. So this lists them as they first came, and tries the next in the list before the shard's table. Knowing which
 * will follow, it also reads them into the cache together.
 *
 * <p>It lists only channels between wired objects, which are never forgotten.
 */
final class ArrivalOrder {
    static final int UNLISTED = -1;

    private static final int INBOXES_PREFETCHED = 16;

    private final ChannelTable table;
    private final List<Inbox> inboxes = new ArrayList<>();
    private int next;

    /** Keeps the JIT from leaving the reads of {@link #prefetch} out. */
    @SuppressWarnings("unused")
    private long prefetched;

    ArrivalOrder(ChannelTable table) {
        this.table = table;
    }

    /** As {@link ChannelTable#receiving}. */
    Inbox receiving(long sender, long receiver, boolean replies) {
        if (next < inboxes.size() && inboxes.get(next).isOf(sender, receiver, replies)) {
            if (next % INBOXES_PREFETCHED == 0) {
                prefetch();
            }
            return passed(inboxes.get(next));
        }
        Inbox inbox = table.receiving(sender, receiver, replies);
        if (ObjectIds.isChild(sender) || ObjectIds.isChild(receiver)) {
            return inbox;
        }
        if (inbox.placeInArrivals == UNLISTED) {
            inbox.placeInArrivals = inboxes.size();
            inboxes.add(inbox);
        }
        return passed(inbox);
    }

    private Inbox passed(Inbox inbox) {
        next = inbox.placeInArrivals + 1 == inboxes.size() ? 0 : inbox.placeInArrivals + 1;
        return inbox;
    }

    private void prefetch() {
        long sum = 0;
        for (int place = Math.min(next + INBOXES_PREFETCHED, inboxes.size() - 1); place > next; place--) {
            sum += inboxes.get(place).touch();
        }
        prefetched = sum;
    }
}
