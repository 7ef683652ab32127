package idem.engine.channels;

import idem.engine.blocks.BlockPool;
import idem.engine.blocks.Blocks;
import idem.engine.futures.Cell;
import java.util.Arrays;

/**
 * Sorts many senders' requests at once. A shard has one, which works for each of its merges in turn.
 *
 * <p>A <em>round</em> takes the senders in order for as long as they start with runs of the same method and future. It follows
 * each one's runs across blocks and marks, and lowers a <em>bound</em> to where they end. The first other sender lowers it to
 * where that one stands. No sender can ever put anything else before the bound. All the requests up to it are copied out of
 * their queues by {@link KeySort}.
 *
 * <p>Each sender that the tree names has a request in the round, unless that is cut down to fit in memory. Once those are a
 * fair share of all the senders, the rest are simply looked through. So a round costs what it serves, however many are quiet.
 */
final class MergeRound {
    /** Looking at a sender costs about so many times less than having the tree name it. */
    private static final int LOOKS_PER_MATCH = 16;

    private static final int LEAST_NAMED = 4;

    /** A later sender may lower the bound to just past the first request, so looking further could be work for nothing. */
    private static final int MOST_ENTRIES_FOLLOWED = 32;

    /** Each round visits every sender, so rounds are as large as memory allows. But one can't be interrupted, and this takes tens of ms. */
    private static final int MOST_WORDS = 15 << 20;

    private final Blocks blocks;
    private final long mostWords;
    private final int threads;
    private final RequestSpans spans;
    private final EntryWalk walk = new EntryWalk();

    /** What each of the round's runs starts with, and what follows from that. */
    private final int[] framing = new int[4];

    private int stride;
    private boolean longKey;

    // For each sender in the round: its rank, how many words of requests it has in it, and the last of those as an
    // entrant.
    private int[] ranks = {};
    private int[] sizes = {};
    private long[] lastEntrants = {};
    private int joined;

    /** Whether the round looked through all the senders, after which the tree is built again. */
    private boolean swept;

    MergeRound(Blocks blocks, long queueBudgetWords, int threads) {
        this.threads = threads;
        spans = new RequestSpans(blocks);
        this.blocks = blocks;
        mostWords = Math.clamp(queueBudgetWords, 1, MOST_WORDS);
    }

    /** Moves a round to an empty inbox. The tree's {@code first} must start with a run. */
    void sort(MergeTree tree, Inbox first, Inbox into) {
        int header = first.array()[first.at];
        System.arraycopy(first.array(), first.at, framing, 0, Entry.framing(header));
        stride = Entry.stride(header);
        longKey = tree.protocol.longKey(Entry.code(header));
        Cell future = first.futureOfRun();

        long least = tree.winnerUpTo(tree.farthest());
        long leastKey = tree.keyOf(least);
        int rowWords = cutToFit(tree, least, join(tree, least));
        long greatestKey = findSpans(tree);
        walk.finish();
        int requests = rowWords / stride;
        long index = newIndex(requests);
        if (future != null) {
            blocks.mention(index, future);
        }
        var keys = new KeySort.Keys(stride, longKey, leastKey, greatestKey);
        int[] rows = new KeySort(spans, keys, blocks.array(index), Blocks.first(index) + Entry.framing(header), threads)
                .run(BlockPool.ofThisThread());
        removeRequests(tree);
        into.takeSorted(index, requests * KeySort.ENTRY_WORDS, rows, rowWords);
    }

    /** Withdraws the round's senders from the tree, lists them in wiring order, and returns the bound as an entrant. */
    private long join(MergeTree tree, long least) {
        joined = 0;
        swept = false;
        long bound = tree.bound();
        for (long winner = least; winner <= bound; winner = tree.winnerUpTo(bound)) {
            if (joined >= Math.max(LEAST_NAMED, tree.inboxes.length / LOOKS_PER_MATCH)) {
                return sweep(tree, bound);
            }
            int rank = tree.rankOf(winner);
            if (!startsAlike(tree.inboxes[rank])) {
                bound = winner;
                break;
            }
            bound = enlist(tree, rank, bound);
            tree.withdraw(rank);
        }
        // The tree named them by key, so they are listed again.
        int named = joined;
        Arrays.sort(ranks, 0, named);
        for (joined = 0; joined < named; ) {
            var _ = enlist(tree, ranks[joined], bound);
        }
        return bound;
    }

    /** Does as {@link #join} does, but without the tree. A sender may be listed that a later one's bound leaves out. */
    private long sweep(MergeTree tree, long boundSoFar) {
        joined = 0;
        swept = true;
        long bound = boundSoFar;
        for (int rank = 0; rank < tree.inboxes.length; rank++) {
            tree.prefetchFrom(rank);
            long entrant = tree.refresh(rank);
            if (entrant <= bound) {
                bound = startsAlike(tree.inboxes[rank]) ? enlist(tree, rank, bound) : entrant;
            }
        }
        return bound;
    }

    private boolean startsAlike(Inbox inbox) {
        return inbox.load() && Entry.areOneRun(framing, 0, inbox.array(), inbox.at);
    }

    /** Lists a sender with the runs that start within the bound, and lowers that to where the sender stands after them. */
    private long enlist(MergeTree tree, int rank, long bound) {
        Inbox inbox = tree.inboxes[rank];
        int size = 0;
        long last = 0;
        long after = 0;
        // In a replay every queue is deep, and following each to its end would list far more than a round can hold.
        long fairWords = mostWords / 2 / tree.inboxes.length;
        walk.start(inbox);
        for (int followed = 1; ; followed++) {
            if (Entry.isRun(walk.words[walk.at])) {
                size += walk.end - Entry.payload(walk.words, walk.at);
                last = entrantAt(tree, walk.end - stride, rank);
                after = last;
            }
            if (!walk.advance(inbox)) {
                break;
            }
            after = tree.entrant(Entry.firstKey(walk.words, walk.at, tree.protocol), rank);
            if (after > bound || followed == MOST_ENTRIES_FOLLOWED || !mayFollow(size, fairWords)) {
                break;
            }
        }
        list(rank, size, last);
        return Math.min(bound, after);
    }

    /** Says whether a sender that has so many words in the round goes on. A mark is a good place to stop, since others often share it. */
    private boolean mayFollow(int words, long fairWords) {
        return Entry.code(walk.words[walk.at]) == Entry.MARK
                ? words <= fairWords
                : words <= mostWords && Entry.areOneRun(framing, 0, walk.words, walk.at);
    }

    private void list(int rank, int size, long lastEntrant) {
        if (joined == ranks.length) {
            ranks = Arrays.copyOf(ranks, 2 * joined + 4);
            sizes = Arrays.copyOf(sizes, ranks.length);
            lastEntrants = Arrays.copyOf(lastEntrants, ranks.length);
        }
        ranks[joined] = rank;
        sizes[joined] = size;
        lastEntrants[joined++] = lastEntrant;
    }

    /** Leaves out the requests past the bound, or past a lower one if they would not fit, and returns the words of the rest. */
    private int cutToFit(MergeTree tree, long least, long bound) {
        for (long cut = bound; ; ) {
            long words = 0;
            long greatest = least;
            for (int i = 0; i < joined; i++) {
                if (lastEntrants[i] > cut) {
                    cutSender(tree, i, cut);
                }
                words += sizes[i];
                greatest = Math.max(greatest, lastEntrants[i]);
            }
            long needed = stride < KeySort.ENTRY_WORDS ? words * KeySort.ENTRY_WORDS : words;
            if (needed <= mostWords || greatest == least) {
                return Math.toIntExact(words);
            }
            // A fifth to spare, since keys are seldom spread evenly.
            cut = least + (greatest - least) / Math.ceilDiv(needed + needed / 4, mostWords);
        }
    }

    /** The requests that it looks at are about to be copied, so a binary search would only miss the cache more often. */
    private void cutSender(MergeTree tree, int sender, long cut) {
        int rank = ranks[sender];
        Inbox inbox = tree.inboxes[rank];
        int size = 0;
        long last = 0;
        walk.start(inbox);
        do {
            int first = Entry.isRun(walk.words[walk.at]) ? Entry.payload(walk.words, walk.at) : walk.end;
            for (int request = first; request < walk.end; request += stride, size += stride) {
                long entrant = entrantAt(tree, request, rank);
                if (entrant > cut) {
                    sizes[sender] = size;
                    lastEntrants[sender] = last;
                    return;
                }
                last = entrant;
            }
        } while (walk.advance(inbox));
    }

    private long entrantAt(MergeTree tree, int request, int rank) {
        return tree.entrant(Entry.keyAt(walk.words, request, longKey), rank);
    }

    /** Lists where the round's requests lie, and returns the greatest key. */
    private long findSpans(MergeTree tree) {
        spans.clear();
        long greatest = 0;
        for (int i = 0; i < joined; i++) {
            if (sizes[i] > 0) {
                findSpans(inboxOf(tree, i), sizes[i]);
                greatest = Math.max(greatest, lastEntrants[i]);
            }
        }
        return tree.keyOf(greatest);
    }

    private void findSpans(Inbox inbox, int words) {
        int left = words;
        walk.start(inbox);
        do {
            if (Entry.isRun(walk.words[walk.at])) {
                int payload = Entry.payload(walk.words, walk.at);
                int length = Math.min(left, walk.end - payload);
                // Only a wired object can be one of several senders, and its id is an int.
                spans.add(walk.block, payload, length, (int) inbox.sender);
                left -= length;
            }
        } while (left > 0 && walk.advance(inbox));
    }

    /** Takes the round's requests from their queues, and puts its senders back into the tree. */
    private void removeRequests(MergeTree tree) {
        for (int i = 0; i < joined; i++) {
            if (sizes[i] > 0) {
                Inbox inbox = inboxOf(tree, i);
                remove(tree, inbox, sizes[i]);
                inbox.lastKey = tree.keyOf(lastEntrants[i]);
            }
            if (swept) {
                var _ = tree.refresh(ranks[i]);
            } else {
                tree.readmit(ranks[i]);
            }
        }
        if (swept) {
            tree.replayAll();
        }
    }

    private void remove(MergeTree tree, Inbox inbox, int words) {
        for (int left = words; ; ) {
            var _ = inbox.futureOfRun();
            int[] entries = inbox.array();
            int length = Math.min(left, Entry.end(entries, inbox.at) - Entry.payload(entries, inbox.at));
            inbox.removeFromRun(length / stride);
            left -= length;
            if (left == 0) {
                return;
            }
            var _ = inbox.nextKey(tree.protocol);
        }
    }

    /** Returns the inbox of one of the round's senders, for a caller that goes through them in order. */
    private Inbox inboxOf(MergeTree tree, int sender) {
        if (swept) {
            tree.prefetchFrom(ranks[sender]);
        }
        return tree.inboxes[ranks[sender]];
    }

    /** Returns a block with a run of so many entries of an index, which are still to be filled in. */
    private long newIndex(int requests) {
        int framingWords = Entry.framing(framing[0]);
        int length = Math.toIntExact(framingWords + (long) requests * KeySort.ENTRY_WORDS);
        long index = blocks.allocate(length);
        int[] words = blocks.array(index);
        int first = Blocks.first(index);
        blocks.setUsed(index, length);
        System.arraycopy(framing, 0, words, first, framingWords);
        words[first] = Entry.runHeader(Entry.code(framing[0]), KeySort.ENTRY_WORDS, Entry.carriesFuture(framing[0]));
        words[first + 1] = length - 2;
        return index;
    }
}
