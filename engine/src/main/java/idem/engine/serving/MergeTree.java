package idem.engine.serving;

import idem.engine.calls.Protocol;
import idem.engine.channels.Inbox;
import java.util.Arrays;

/**
 * Finds the sender that a merged object must serve or wait for next: the lowest by key, then by wiring order. A sender's
 * key is that of its first queued request, or else the last that it showed.
 *
 * <p>It is a tree of losers, so a step costs one comparison for each level. Only the winner is ever looked at again:
 * keys never fall, so a loser's stale key merely makes it win too soon, and it is corrected then.
 */
final class MergeTree {
    private final Inbox[] inboxes;
    private final Protocol protocol;

    /** Node 0 holds the winner, and the others the loser of their match. A closed sender's rank is past all open ones. */
    private final long[] keys;

    private final int[] ranks;

    MergeTree(Inbox[] inboxes, Protocol protocol) {
        this.inboxes = inboxes;
        this.protocol = protocol;
        keys = new long[inboxes.length];
        ranks = new int[inboxes.length];
        Arrays.fill(keys, Long.MIN_VALUE);
        ranks[0] = play(1);
    }

    /** Returns the inbox to serve, or, if it is empty, to wait for. */
    Inbox first() {
        while (true) {
            int rank = ranks[0];
            if (rank >= inboxes.length) {
                return inboxes[0];
            }
            Inbox inbox = inboxes[rank];
            long key = inbox.nextKey(protocol);
            if (inbox.isClosed()) {
                replay(rank, Long.MAX_VALUE, rank + inboxes.length);
            } else if (key == keys[0]) {
                return inbox;
            } else {
                replay(rank, key, rank);
            }
        }
    }

    private void replay(int leaf, long newKey, int newRank) {
        long key = newKey;
        int rank = newRank;
        for (int node = (inboxes.length + leaf) >> 1; node > 0; node >>= 1) {
            long otherKey = keys[node];
            int otherRank = ranks[node];
            if (otherKey < key || (otherKey == key && otherRank < rank)) {
                keys[node] = key;
                ranks[node] = rank;
                key = otherKey;
                rank = otherRank;
            }
        }
        keys[0] = key;
        ranks[0] = rank;
    }

    /** Plays the first matches, in which all keys are equal, and returns the winner under {@code node}. */
    private int play(int node) {
        if (node >= inboxes.length) {
            return node - inboxes.length;
        }
        int left = play(2 * node);
        int right = play(2 * node + 1);
        ranks[node] = Math.max(left, right);
        return Math.min(left, right);
    }
}
