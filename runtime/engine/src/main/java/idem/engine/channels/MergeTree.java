package idem.engine.channels;

import idem.engine.calls.Protocol;
import org.jspecify.annotations.Nullable;

/**
 * Finds the sender that a merged object must serve or wait for next: the lowest by key, then by wiring order. A sender's
 * key is that of its first queued request, or else the last that it showed.
 *
 * <p>It is a tournament, so a change costs one match for each level. Only the winner is ever looked at again: keys never
 * fall, so a loser's stale key merely makes it win too soon, and it is corrected then.
 *
 * <p>Who wins a match can't be predicted, so it is played without a branch, between two <em>entrants</em>:
 *
 * <pre>
 * 0 | how far the key is past the base, or as far as fits | the sender's rank in wiring order
 * </pre>
 *
 * If the winner's key doesn't fit, the tree is built again on a new base. Each time moves the base so far that there can
 * be no more than a few times for each sender, whatever the keys.
 */
final class MergeTree {
    private static final long ABSENT = Long.MAX_VALUE;
    private static final int SENDERS_PREFETCHED = 32;

    final Inbox[] inboxes;
    final Protocol protocol;
    private final int rankBits;
    private final long tooFar;

    /** Node 1 holds the winner, each node the winner of its two children, and the second half the senders. */
    private final long[] nodes;

    private long base = Long.MIN_VALUE;
    private boolean isBuilt;

    /** The senders that are left out, and that bound the rest. It is null until a mark has come by a mark channel. */
    @Nullable
    QuietSenders quiet;

    /** The first rank of the senders that were last prefetched, and a sum that keeps the JIT from leaving that out. */
    private int prefetchedRank;

    @SuppressWarnings("UnusedVariable")
    private long prefetchedSum;

    MergeTree(Inbox[] inboxes, Protocol protocol) {
        this.inboxes = inboxes;
        this.protocol = protocol;
        rankBits = Integer.SIZE - Integer.numberOfLeadingZeros(inboxes.length);
        tooFar = ABSENT >>> rankBits;
        nodes = new long[2 * inboxes.length];
    }

    /** Returns the inbox to serve, or, if it is empty, to wait for. */
    Inbox first() {
        if (!isBuilt) {
            rebuild();
        }
        while (true) {
            long winner = winnerUpTo(farthest());
            Inbox lagging = quiet == null ? null : quietBefore(quiet, winner);
            if (lagging != null) {
                return lagging;
            }
            if (winner <= farthest()) {
                return inboxes[rankOf(winner)];
            }
            if (winner == ABSENT) {
                return inboxes[0];
            }
            rebuild();
        }
    }

    /** Returns the inbox of the sender that stands lowest, where {@link #first} may name any quiet one that lags. */
    Inbox lowest() {
        Inbox first = first();
        return first.quietAmong == null ? first : inboxes[first.quietAmong.first()];
    }

    /** Returns the key of the request that {@link #first} has just found. */
    long winningKey() {
        return keyOf(nodes[1]);
    }

    /** Returns the highest entrant that may be served, once {@link #first} has found a request. */
    long bound() {
        return quiet == null ? farthest() : Math.min(farthest(), quiet.floor());
    }

    /** Returns the lowest entrant, or else any number above {@code bound} if that is. */
    long winnerUpTo(long bound) {
        long winner = nodes[1];
        for (int lastRank = Integer.MIN_VALUE; winner <= bound; ) {
            int rank = rankOf(winner);
            // Senders that stood at the same mark win one after another.
            if (rank == lastRank + 1) {
                prefetchFrom(rank);
            }
            lastRank = rank;
            long current = entrant(rank);
            if (current == winner) {
                break;
            }
            winner = replay(rank, current);
        }
        return winner;
    }

    /**
     * Reads the next few senders' queues into the cache, for a caller that goes through them in order. The processor overlaps the
     * misses of a loop that does little else.
     */
    void prefetchFrom(int rank) {
        if (rank <= prefetchedRank || rank >= prefetchedRank + SENDERS_PREFETCHED) {
            prefetchedRank = rank;
            prefetchedSum = touch(rank, Math.min(rank + SENDERS_PREFETCHED, inboxes.length));
        }
    }

    /** Returns the highest entrant whose key fits. */
    long farthest() {
        return (tooFar << rankBits) - 1;
    }

    /** Leaves a sender out until it is {@link #readmit}ted, which must be before the next {@link #first} unless it is quiet. */
    void withdraw(int rank) {
        var _ = replay(rank, ABSENT);
    }

    void readmit(int rank) {
        var _ = replay(rank, entrant(rank));
    }

    /** Does so without a look at its inbox, given a key that it does not stand below. */
    void readmitAt(long key, int rank) {
        var _ = replay(rank, entrant(key, rank));
    }

    /** Looks at a sender again, and returns where it stands. It plays no match, so {@link #replayAll} must follow. */
    long refresh(int rank) {
        long entrant = entrant(rank);
        nodes[inboxes.length + rank] = entrant;
        return entrant;
    }

    /** Plays every match again, which costs less than readmitting many senders. */
    void replayAll() {
        for (int node = inboxes.length - 1; node > 0; node--) {
            nodes[node] = Math.min(nodes[2 * node], nodes[2 * node + 1]);
        }
    }

    long entrant(long key, int rank) {
        long past = key - base;
        return (past < 0 || past > tooFar ? tooFar : past) << rankBits | rank;
    }

    int rankOf(long entrant) {
        return (int) entrant & ((1 << rankBits) - 1);
    }

    long keyOf(long entrant) {
        return base + (entrant >> rankBits);
    }

    /** Takes any marks from the front of a sender's queue, and returns where it then stands. */
    private long entrant(int rank) {
        if (quiet != null && quiet.isQuiet(rank)) {
            return ABSENT;
        }
        long key = nextKey(rank);
        return inboxes[rank].closed ? ABSENT : entrant(key, rank);
    }

    long nextKey(int rank) {
        Inbox inbox = inboxes[rank];
        var _ = inbox.nextKey(protocol);
        if (quiet != null) {
            quiet.raise(rank, inbox);
        }
        return inbox.lastKey;
    }

    private @Nullable Inbox quietBefore(QuietSenders senders, long winner) {
        if (winner == ABSENT) {
            return senders.awaitBefore(Long.MAX_VALUE, Integer.MAX_VALUE);
        }
        return senders.awaitBefore(keyOf(winner), winner <= farthest() ? rankOf(winner) : 0);
    }

    private long touch(int from, int to) {
        long sum = 0;
        for (int rank = from; rank < to; rank++) {
            sum += inboxes[rank].touch();
        }
        for (int rank = from; rank < to; rank++) {
            sum += inboxes[rank].touchHead();
        }
        return sum;
    }

    private long replay(int rank, long entrant) {
        long[] tree = nodes;
        long winner = entrant;
        int node = inboxes.length + rank;
        for (; node > 1; node >>= 1) {
            tree[node] = winner;
            // The JIT would turn Math.min back into a branch wherever its profile happened to be lopsided.
            long lead = tree[node ^ 1] - winner;
            winner += lead & (lead >> 63);
        }
        tree[node] = winner;
        return winner;
    }

    private void rebuild() {
        isBuilt = true;
        base = Long.MAX_VALUE;
        for (int rank = 0; rank < inboxes.length; rank++) {
            long key = nextKey(rank);
            base = inboxes[rank].closed ? base : Math.min(base, key);
        }
        for (int rank = 0; rank < inboxes.length; rank++) {
            var _ = refresh(rank);
        }
        replayAll();
    }
}
