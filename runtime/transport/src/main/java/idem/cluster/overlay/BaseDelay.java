package idem.cluster.overlay;

/**
 * Tells how late a neighbour's frames are, though the two clocks differ, as LEDBAT does: the least recent difference between a
 * frame's stamp and its arrival stands for no delay. It is thread-safe.
 */
final class BaseDelay {
    /** Clocks drift by about a millisecond in two of these. */
    private static final long WINDOW_NS = 10_000_000_000L;

    private long windowStartNs;
    private int leastUs;
    private int leastInWindowUs;

    BaseDelay(int firstUs, long nowNs) {
        windowStartNs = nowNs;
        leastUs = firstUs;
        leastInWindowUs = firstUs;
    }

    /** Takes a frame's difference, which may wrap around, and returns by how much it exceeds the least. */
    synchronized int excessUs(int differenceUs, long nowNs) {
        if (nowNs - windowStartNs >= WINDOW_NS) {
            windowStartNs = nowNs;
            leastUs = leastInWindowUs;
            leastInWindowUs = differenceUs;
        }
        leastUs += Math.min(0, differenceUs - leastUs);
        leastInWindowUs += Math.min(0, differenceUs - leastInWindowUs);
        return differenceUs - leastUs;
    }
}
