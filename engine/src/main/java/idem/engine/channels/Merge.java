package idem.engine.channels;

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
 * before the bound. All the requests up to it are sorted into one run, each followed by its sender, in an inbox that is
 * served and checkpointed like any other.
 *
 * <p>Each sender that a round takes has a request in it, unless the round is cut down to fit in memory. So it costs
 * what it serves, however many senders are quiet.
 */
public final class Merge {
    private final Post post;
    private final Inbox[] inboxes;
    private final Protocol protocol;
    private final MergeTree tree;

    /** Null if there is only one sender. */
    private final @Nullable Inbox sorted;

    /** The senders in the round, and how many requests each has in it. */
    private int[] ranks = Buffers.NONE;

    private int[] counts = Buffers.NONE;
    private int joined;

    /** Takes the receiver's inboxes in wiring order. There must be one at least. */
    public Merge(Post post, long receiver, Inbox[] inboxes, Protocol protocol) {
        this.post = post;
        this.inboxes = inboxes;
        this.protocol = protocol;
        tree = new MergeTree(inboxes, protocol);
        sorted = inboxes.length > 1 ? post.inbox(Channel.sorted(receiver)) : null;
    }

    /** Returns the inbox whose first entry is to be served, or, if it is empty, to be waited for. */
    public Inbox next() {
        if (sorted != null && !sorted.isEmpty()) {
            return sorted;
        }
        Inbox first = tree.first();
        if (sorted == null || first.isEmpty() || !first.startsWithRun()) {
            return first;
        }
        sortRound(first, sorted);
        return sorted;
    }

    /** Names the sender that holds up the rest, once all that was sorted has been served. */
    public long awaitedSender() {
        return tree.first().sender();
    }

    public int countSorted() {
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
        while (requests * (stride + 1) > post.mostSortedWords() && bound > least) {
            bound = least + (bound - least) / 2;
            requests = count(bound, stride, longKey);
        }

        int framing = Entry.framing(header);
        int length = Math.toIntExact(framing + requests * (stride + 1));
        int[] run = post.buffers().take(length);
        System.arraycopy(first.array(), first.cursor(), run, 0, framing);
        run[0] = Entry.runHeader(Entry.code(header), stride + 1, Entry.carriesFuture(header));
        run[1] = length - 2;
        int[] places = places((int) requests, tree.keyOf(least), stride, longKey);
        Cell future = null;
        for (int i = 0, done = 0; i < joined; done += counts[i++]) {
            Inbox inbox = inboxes[ranks[i]];
            if (counts[i] > 0) {
                future = inbox.futureOfRun();
                move(inbox, counts[i], places, done, run);
                inbox.lastKey = keyOfRequest(inbox, counts[i] - 1, stride, longKey);
                inbox.removeFromRun(counts[i]);
            }
            tree.readmit(ranks[i]);
        }
        into.takeSorted(run, future);
    }

    /** Withdraws the round's senders from the tree, lists them in wiring order, and returns the bound as an entrant. */
    private long join(Inbox first, long least) {
        joined = 0;
        long bound = tree.farthest();
        for (long winner = least; winner <= bound; winner = tree.winnerUpTo(bound)) {
            int rank = tree.rankOf(winner);
            if (!startAlike(inboxes[rank], first)) {
                bound = winner;
                break;
            }
            bound = Math.min(bound, tree.entrant(inboxes[rank].keyAfterRun(protocol), rank));
            if (joined == ranks.length) {
                ranks = Arrays.copyOf(ranks, Math.min(2 * joined + 4, inboxes.length));
                counts = new int[ranks.length];
            }
            ranks[joined++] = rank;
            tree.withdraw(rank);
        }
        Arrays.sort(ranks, 0, joined);
        return bound;
    }

    private static boolean startAlike(Inbox inbox, Inbox withRun) {
        int[] some = inbox.array();
        int[] others = withRun.array();
        int at = inbox.cursor();
        int run = withRun.cursor();
        return !inbox.isEmpty()
                && some[at] == others[run]
                && (!Entry.carriesFuture(some[at])
                        || (some[at + 2] == others[run + 2] && some[at + 3] == others[run + 3]));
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

    /** Returns each request's place in the order of service. They are listed sender by sender. */
    private int[] places(int requests, long leastKey, int stride, boolean longKey) {
        KeySort sort = post.buffers().keySort;
        long[] keys = sort.keys(requests);
        long greatest = 0;
        for (int i = 0, done = 0; i < joined; done += counts[i++]) {
            if (counts[i] > 0) {
                readKeys(inboxes[ranks[i]], counts[i], stride, longKey, leastKey, keys, done);
                greatest = Math.max(greatest, keys[done + counts[i] - 1]);
            }
        }
        return sort.places(requests, greatest);
    }

    private static void readKeys(
            Inbox inbox, int count, int stride, boolean longKey, long leastKey, long[] keys, int first) {
        int[] words = inbox.array();
        int at = Entry.payload(words, inbox.cursor());
        for (int i = first; i < first + count; i++, at += stride) {
            keys[i] = Inbox.keyAt(words, at, longKey) - leastKey;
        }
    }

    private static void move(Inbox inbox, int count, int[] places, int first, int[] run) {
        int[] words = inbox.array();
        int from = Entry.payload(words, inbox.cursor());
        int start = Entry.payload(run, 0);
        int step = Entry.stride(run[0]);
        int stride = step - 1;
        // Only a wired object can be one of several senders, and its id is an int.
        int sender = (int) inbox.sender();
        for (int i = first; i < first + count; i++, from += stride) {
            int to = start + places[i] * step;
            copy(words, from, run, to, stride);
            run[to + stride] = sender;
        }
    }

    /** For so few words, either a loop or a call would cost more than the copying. */
    @SuppressWarnings("fallthrough")
    private static void copy(int[] words, int from, int[] run, int to, int count) {
        switch (count) {
            case 8:
                run[to + 7] = words[from + 7];
            // falls through
            case 7:
                run[to + 6] = words[from + 6];
            // falls through
            case 6:
                run[to + 5] = words[from + 5];
            // falls through
            case 5:
                run[to + 4] = words[from + 4];
            // falls through
            case 4:
                run[to + 3] = words[from + 3];
            // falls through
            case 3:
                run[to + 2] = words[from + 2];
            // falls through
            case 2:
                run[to + 1] = words[from + 1];
                run[to] = words[from];
                break;
            default:
                System.arraycopy(words, from, run, to, count);
        }
    }
}
