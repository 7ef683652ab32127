package idem.engine.host;

/**
 * Tells when a host has been quiet for long enough to call itself idle. Objects that wait for other nodes are quiet too, and a host
 * that said so in every round of a program would swamp a large cluster's leader. So it waits for longer than its recent lulls took.
 */
final class Lulls {
    private static final long LEAST_QUIET_NS = 40_000_000;

    /** The end of a run is found this much later, at worst. */
    private static final long MOST_QUIET_NS = 500_000_000;

    private static final long MEMORY_NS = 5_000_000_000L;

    private long activeNs;
    private long longestNs;
    private long longestEndedNs;

    Lulls(long nowNs) {
        activeNs = nowNs;
        longestEndedNs = nowNs;
    }

    void active(long nowNs) {
        long lullNs = nowNs - activeNs;
        if (lullNs >= longestNs || nowNs - longestEndedNs > MEMORY_NS) {
            longestNs = lullNs;
            longestEndedNs = nowNs;
        }
        activeNs = nowNs;
    }

    /** Hears that nothing is left to wait for. */
    void skip(long nowNs) {
        activeNs = nowNs - MOST_QUIET_NS;
    }

    /** The more nodes there are, and so the longer the {@code reportGapNs}, the longer they wait for each other. */
    boolean isIdle(long nowNs, long reportGapNs) {
        long quietNs = Math.min(Math.clamp(longestNs * 3 / 2, reportGapNs / 4, 2 * reportGapNs), MOST_QUIET_NS);
        return nowNs - activeNs >= Math.max(LEAST_QUIET_NS, quietNs);
    }
}
