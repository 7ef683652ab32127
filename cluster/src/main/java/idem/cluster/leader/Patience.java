package idem.cluster.leader;

import java.util.Arrays;

/**
 * How late a heartbeat may be. When the leader, the network or a machine full of nodes is overloaded, many heartbeats
 * come late, and moving those nodes' shards would add to the load. When nodes are paused or cut off, theirs don't come at
 * all. So patience follows the lateness of the heartbeats that do come.
 */
final class Patience {
    static final long USUAL_MS = 1800;

    private static final long MOST_MS = 20_000;

    /** A collection or a burst of packets makes heartbeats this late on a healthy cluster. */
    private static final long HARMLESS_MS = 600;

    /** Beyond that, the latest few of a thousand nodes are many times as late as the witnesses. */
    private static final int MARGIN = 8;

    /** Fewer late nodes than this, or than one in {@link #NODES_PER_WITNESS}, may just be slow ones. */
    private static final int LEAST_WITNESSES = 3;

    private static final int NODES_PER_WITNESS = 20;

    /** Load comes in waves, so patience takes this many milliseconds to lose one. */
    private static final int FADING = 4;

    private long allowedMs = USUAL_MS;
    private long reviewedAtMs;

    /** Takes how late each live node's latest heartbeat was, in an array that it may reorder. */
    long review(long[] lateMs, long nowMs) {
        int witnesses = Math.max(LEAST_WITNESSES, lateMs.length / NODES_PER_WITNESS);
        Arrays.sort(lateMs);
        long seenMs = lateMs.length < witnesses ? 0 : lateMs[lateMs.length - witnesses];
        long fadedMs = allowedMs - (nowMs / FADING - reviewedAtMs / FADING);
        allowedMs = Math.clamp(Math.max(fadedMs, USUAL_MS + MARGIN * (seenMs - HARMLESS_MS)), USUAL_MS, MOST_MS);
        reviewedAtMs = nowMs;
        return allowedMs;
    }
}
