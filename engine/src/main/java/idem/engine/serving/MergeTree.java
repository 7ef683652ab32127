package idem.engine.serving;

import idem.engine.calls.Protocol;
import idem.engine.channels.Inbox;

/**
 * Finds the sender that a merged object must serve or wait for next: the lowest by key, then by wiring order. A sender's
 * key is that of its first queued request, or else the last that it showed.
 *
 * <p>It is a tree of losers, so a step costs one match for each level. Only the winner is ever looked at again: keys
 * never fall, so a loser's stale key merely makes it win too soon, and it is corrected then.
 *
 * <p>Who wins a match can't be predicted, so it is played without a branch, between two numbers:
 *
 * <pre>
 * 0 | how far the key is past the base, or as far as fits | the sender's rank in wiring order
 * </pre>
 *
 * If the winner's key doesn't fit, the tree is built again on a new base. Each time moves the base so far that there can
 * be no more than a few times for each sender, whatever the keys.
 */
final class MergeTree {
    private static final long CLOSED = Long.MAX_VALUE;

    private final Inbox[] inboxes;
    private final Protocol protocol;
    private final int rankBits;
    private final long tooFar;

    /** Node 0 holds the winner, and the others the loser of their match. */
    private final long[] nodes;

    private long base = Long.MIN_VALUE;

    MergeTree(Inbox[] inboxes, Protocol protocol) {
        this.inboxes = inboxes;
        this.protocol = protocol;
        rankBits = Integer.SIZE - Integer.numberOfLeadingZeros(inboxes.length);
        tooFar = CLOSED >>> rankBits;
        nodes = new long[inboxes.length];
        // This makes the first look build the tree.
        nodes[0] = tooFar << rankBits;
    }

    /** Returns the inbox to serve, or, if it is empty, to wait for. */
    Inbox first() {
        long winner = nodes[0];
        while (true) {
            if (winner >>> rankBits == tooFar) {
                if (winner == CLOSED) {
                    return inboxes[0];
                }
                winner = rebuild();
                continue;
            }
            int rank = (int) winner & ((1 << rankBits) - 1);
            long current = entrant(rank);
            if (current == winner) {
                return inboxes[rank];
            }
            winner = replay(rank, current);
        }
    }

    private long entrant(int rank) {
        Inbox inbox = inboxes[rank];
        long past = inbox.nextKey(protocol) - base;
        return inbox.isClosed() ? CLOSED : (past < 0 || past > tooFar ? tooFar : past) << rankBits | rank;
    }

    private long replay(int leaf, long entrant) {
        long[] losers = nodes;
        long winner = entrant;
        for (int node = (losers.length + leaf) >> 1; node > 0; node >>= 1) {
            // The JIT would turn Math.min back into a branch wherever its profile happened to be lopsided.
            long lead = losers[node] - winner;
            long swap = lead & (lead >> 63);
            losers[node] -= swap;
            winner += swap;
        }
        losers[0] = winner;
        return winner;
    }

    private long rebuild() {
        base = Long.MAX_VALUE;
        for (Inbox inbox : inboxes) {
            long key = inbox.nextKey(protocol);
            base = inbox.isClosed() ? base : Math.min(base, key);
        }
        nodes[0] = play(1);
        return nodes[0];
    }

    /** Plays all the matches under {@code node}, and returns their winner. */
    private long play(int node) {
        if (node >= nodes.length) {
            return entrant(node - nodes.length);
        }
        long left = play(2 * node);
        long right = play(2 * node + 1);
        nodes[node] = Math.max(left, right);
        return Math.min(left, right);
    }
}
