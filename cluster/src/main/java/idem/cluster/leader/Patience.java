package idem.cluster.leader;

import java.util.Arrays;

/**
 * How late a heartbeat may be. A node that is late alone has failed. Nodes that are late together tell of an overloaded
 * leader, network or machine, and moving their shards would add to the load.
 *
 * <p>So a node is allowed the usual time, plus however far behind the cluster as a whole seems to be. That shows in the
 * heartbeats that came late, and in the number that have yet to come. A new leader needs no rule of its own: if it is
 * slow to meet everybody, that shows in the same ways.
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

    /** One node in this many may fail at once, as a rack does, and be found as quickly as one alone. */
    private static final int NODES_PER_CASUALTY = 8;

    /** What a cold leader on one core may need to greet a node, or to tell it of a run. */
    private static final long MS_PER_OVERDUE_NODE = 25;

    /** Load comes in waves, so patience takes this many milliseconds to lose one. */
    private static final int FADING = 4;

    private long allowedMs = USUAL_MS;
    private long reviewedAtMs;

    /**
     * @param cameLateMs how late each live node's latest heartbeat was. The array may be reordered.
     * @param overdueMs how late its next one is by now
     */
    long review(long[] cameLateMs, long[] overdueMs, long nowMs) {
        long behindMs = Math.max(lagMs(cameLateMs), backlogMs(overdueMs));
        long fadedMs = allowedMs - (nowMs / FADING - reviewedAtMs / FADING);
        allowedMs = Math.clamp(Math.max(fadedMs, USUAL_MS + behindMs), USUAL_MS, MOST_MS);
        reviewedAtMs = nowMs;
        return allowedMs;
    }

    private static long lagMs(long[] cameLateMs) {
        int witnesses = Math.max(LEAST_WITNESSES, cameLateMs.length / NODES_PER_WITNESS);
        Arrays.sort(cameLateMs);
        return cameLateMs.length < witnesses ? 0 : MARGIN * (cameLateMs[cameLateMs.length - witnesses] - HARMLESS_MS);
    }

    private static long backlogMs(long[] overdueMs) {
        long overdue = Arrays.stream(overdueMs).filter(ms -> ms > HARMLESS_MS).count();
        return MS_PER_OVERDUE_NODE * (overdue - overdueMs.length / NODES_PER_CASUALTY - 1);
    }
}
