package idem.engine.channels;

import idem.engine.calls.Protocol;
import idem.engine.trace.Timeline;
import org.jspecify.annotations.Nullable;

/**
 * Gives a merged object its senders' requests by key, and then by wiring order.
 *
 * <p>A {@link MergeTree} names the next sender. But choosing one request at a time would wait for memory at every step. So
 * when the next is in a run, a {@link MergeRound} sorts many at once. Its index is a run in an inbox of its own, which is
 * served and checkpointed like any other.
 */
public final class Merge {
    private final MergeRound round;
    private final MergeTree tree;

    /** Null if there is only one sender. */
    private final @Nullable Inbox sorted;

    private long begunKey = Timeline.NO_KEY;

    /** Takes the receiver's inboxes in wiring order. There must be one at least. */
    public Merge(ChannelTable channelTable, long receiver, Inbox[] inboxes, Protocol protocol) {
        round = channelTable.mergeRound;
        tree = new MergeTree(inboxes, protocol);
        sorted = inboxes.length > 1 ? channelTable.inbox(Channel.sorted(receiver)) : null;
        QuietSenders restored = channelTable.markChannels.restoredFor(receiver);
        if (restored != null) {
            restored.attachTo(tree);
        }
    }

    /** Returns the inbox whose first entry is to be served, or, if it is empty, to be waited for. */
    public Inbox next() {
        if (sorted != null && !sorted.isEmpty()) {
            return sorted;
        }
        Inbox first = tree.first();
        begunKey = first.isEmpty() ? begunKey : tree.winningKey();
        if (sorted == null || !first.startsWithRun()) {
            return first;
        }
        round.sort(tree, first, sorted);
        return sorted;
    }

    /** Returns the key at which its latest request or round began. */
    public long begunKey() {
        return begunKey;
    }

    /** Names the sender that holds up the rest, once all that was sorted has been served. */
    public long awaitedSender() {
        return tree.lowest().sender();
    }

    /** Returns the lowest key that the sender in some place among its inboxes can still be served at, unless that has closed. */
    public long nextKeyOf(int rank) {
        return tree.nextKey(rank);
    }

    QuietSenders newQuietSenders(int receiver) {
        var quiet = new QuietSenders(receiver, tree.inboxes.length);
        quiet.attachTo(tree);
        return quiet;
    }

    public long countSorted() {
        return sorted == null ? 0 : sorted.countRequests();
    }

    public void discard() {
        if (sorted != null) {
            sorted.discard();
        }
    }
}
