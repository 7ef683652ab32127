package idem.engine.channels;

import idem.engine.blocks.BlockPool;
import idem.engine.calls.Protocol;
import idem.engine.futures.Cell;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Gives a merged object its senders' requests by key, and then by wiring order.
 *
 * <p>Choosing one request at a time would wait for memory at every step. So when the next is in a run, a <em>round</em> takes
 * the senders in order for as long as they start with runs of the same method and future. Each lowers a <em>bound</em> to
 * where its run ends, and the first other sender lowers it to where that one stands. No sender can ever put anything else
 * before the bound. All the requests up to it are copied end to end, as <em>rows</em>, and sorted by {@link KeySort}.
 * Its index is a run in an inbox of its own, which is served and checkpointed like any other.
 *
 * <p>Each sender that the tree names has a request in the round, unless that is cut down to fit in memory. Once those are a
 * fair share of all the senders, the rest are simply looked through. So a round costs what it serves, however many are quiet.
 */
public final class Merge {
    /** Looking at a sender costs about so many times less than having the tree name it. */
    private static final int LOOKS_PER_MATCH = 16;

    private static final int LEAST_NAMED = 4;

    private final ChannelTable channelTable;
    private final Inbox[] inboxes;
    private final Protocol protocol;
    private final MergeTree tree;

    /** Null if there is only one sender. */
    private final @Nullable Inbox sorted;

    /** The senders in the round, and how many requests each has in it. */
    private int[] ranks = BlockPool.NONE;

    private int[] counts = BlockPool.NONE;
    private int joined;

    /** Whether the round looked through all the senders, after which the tree is built again. */
    private boolean swept;

    /** Takes the receiver's inboxes in wiring order. There must be one at least. */
    public Merge(ChannelTable channelTable, long receiver, Inbox[] inboxes, Protocol protocol) {
        this.channelTable = channelTable;
        this.inboxes = inboxes;
        this.protocol = protocol;
        tree = new MergeTree(inboxes, protocol);
        sorted = inboxes.length > 1 ? channelTable.inbox(Channel.sorted(receiver)) : null;
    }

    /** Returns the inbox whose first entry is to be served, or, if it is empty, to be waited for. */
    public Inbox next() {
        if (sorted != null && !sorted.isEmpty()) {
            return sorted;
        }
        Inbox first = tree.first();
        if (sorted == null || !first.startsWithRun()) {
            return first;
        }
        sortRound(first, sorted);
        return sorted;
    }

    /** Names the sender that holds up the rest, once all that was sorted has been served. */
    public long awaitedSender() {
        return tree.first().sender();
    }

    public long countSorted() {
        return sorted == null ? 0 : sorted.countRequests();
    }

    public void discard() {
        if (sorted != null) {
            sorted.discard();
        }
    }

    private void sortRound(Inbox first, Inbox into) {
        int header = first.array()[first.cursor()];
        int stride = Entry.stride(header);
        boolean longKey = protocol.longKey(Entry.code(header));
        long least = tree.winnerUpTo(tree.farthest());
        long bound = join(first, least);
        long requests = count(bound, stride, longKey);
        while (requests * Math.max(stride, KeySort.ENTRY_WORDS) > channelTable.mostSortedWords() && bound > least) {
            bound = least + (bound - least) / 2;
            requests = count(bound, stride, longKey);
        }

        int framing = Entry.framing(header);
        int length = Math.toIntExact(framing + requests * KeySort.ENTRY_WORDS);
        int[] index = channelTable.buffers().take(length);
        System.arraycopy(first.array(), first.cursor(), index, 0, framing);
        index[0] = Entry.runHeader(Entry.code(header), KeySort.ENTRY_WORDS, Entry.carriesFuture(header));
        index[1] = length - 2;
        Cell future = first.futureOfRun();

        int rowWords = Math.toIntExact(requests * stride);
        int[] rows = channelTable.buffers().take(rowWords);
        long leastKey = tree.keyOf(least);
        long greatestKey = collect(rows, stride, longKey);
        var sort = new KeySort(
                new KeySort.Rows(rows, (int) requests, stride, longKey, leastKey, greatestKey),
                index,
                framing,
                channelTable.buffers());
        for (int i = 0, row = 0; i < joined; row += counts[i++] * stride) {
            // Only a wired object can be one of several senders, and its id is an int.
            sort.deal(row, row + counts[i] * stride, (int) inboxes[ranks[i]].sender());
        }
        sort.finish();
        into.takeSorted(index, rows, rowWords, future);
    }

    /** Withdraws the round's senders from the tree, lists them in wiring order, and returns the bound as an entrant. */
    private long join(Inbox first, long least) {
        joined = 0;
        swept = false;
        long bound = tree.farthest();
        for (long winner = least; winner <= bound; winner = tree.winnerUpTo(bound)) {
            if (joined >= Math.max(LEAST_NAMED, inboxes.length / LOOKS_PER_MATCH)) {
                return sweep(first, bound);
            }
            int rank = tree.rankOf(winner);
            if (!startAlike(inboxes[rank], first)) {
                bound = winner;
                break;
            }
            bound = Math.min(bound, enlist(rank));
            tree.withdraw(rank);
        }
        Arrays.sort(ranks, 0, joined);
        return bound;
    }

    /** Does as {@link #join} does, but without the tree. A sender may be listed that a later one's bound leaves out. */
    private long sweep(Inbox first, long boundSoFar) {
        joined = 0;
        swept = true;
        long bound = boundSoFar;
        for (int rank = 0; rank < inboxes.length; rank++) {
            long entrant = tree.entrant(rank);
            if (entrant <= bound) {
                bound = startAlike(inboxes[rank], first) ? Math.min(bound, enlist(rank)) : entrant;
            }
        }
        return bound;
    }

    /** Lists a sender, and returns the entrant that it will be after its run. */
    private long enlist(int rank) {
        if (joined == ranks.length) {
            ranks = Arrays.copyOf(ranks, Math.min(2 * joined + 4, inboxes.length));
            counts = new int[ranks.length];
        }
        ranks[joined++] = rank;
        inboxes[rank].fuseRuns();
        return tree.entrant(inboxes[rank].keyAfterRun(protocol), rank);
    }

    private static boolean startAlike(Inbox inbox, Inbox withRun) {
        return inbox.load() && Entry.areOneRun(withRun.array(), withRun.cursor(), inbox.array(), inbox.cursor());
    }

    /** Finds how many requests each sender has up to {@code bound}, and returns the sum. */
    private long count(long bound, int stride, boolean longKey) {
        long sum = 0;
        for (int i = 0; i < joined; i++) {
            Inbox inbox = inboxes[ranks[i]];
            int low = 0;
            int high = Entry.requests(inbox.array(), inbox.cursor());
            // Most often the whole run is within the bound, so its last request is tried first.
            for (int tried = high - 1; low < high; tried = (low + high) >>> 1) {
                if (tree.entrant(keyOfRequest(inbox, tried, stride, longKey), ranks[i]) <= bound) {
                    low = tried + 1;
                } else {
                    high = tried;
                }
            }
            counts[i] = low;
            sum += low;
        }
        return sum;
    }

    private static long keyOfRequest(Inbox inbox, int request, int stride, boolean longKey) {
        return Inbox.keyAt(inbox.array(), Entry.payload(inbox.array(), inbox.cursor()) + request * stride, longKey);
    }

    /** Moves the round's requests into {@code rows} and its senders back into the tree, and returns the greatest key. */
    private long collect(int[] rows, int stride, boolean longKey) {
        long greatestKey = Long.MIN_VALUE;
        for (int i = 0, row = 0; i < joined; row += counts[i++] * stride) {
            Inbox inbox = inboxes[ranks[i]];
            if (counts[i] > 0) {
                var _ = inbox.futureOfRun();
                int payload = Entry.payload(inbox.array(), inbox.cursor());
                System.arraycopy(inbox.array(), payload, rows, row, counts[i] * stride);
                inbox.lastKey = keyOfRequest(inbox, counts[i] - 1, stride, longKey);
                greatestKey = Math.max(greatestKey, inbox.lastKey);
                inbox.removeFromRun(counts[i]);
            }
            if (!swept) {
                tree.readmit(ranks[i]);
            }
        }
        if (swept) {
            tree.readmitAll();
        }
        return greatestKey;
    }
}
