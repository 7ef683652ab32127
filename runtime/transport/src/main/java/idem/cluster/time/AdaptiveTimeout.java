package idem.cluster.time;

/** How long to wait for an answer: twice the longest delay seen lately, but no less than a floor. It is thread-safe. */
public final class AdaptiveTimeout {
    /** A longer delay tells of a pause or a cut, and says nothing about the load. */
    private static final long OUTAGE_MS = 5_000;

    private static final double HALF_LIFE_NS = 10e9;

    private final long leastMs;
    private final Loop loop;
    private double peakMs;
    private long peakAtNs;

    public AdaptiveTimeout(long leastMs, Loop loop) {
        this.leastMs = leastMs;
        this.loop = loop;
    }

    /** Takes note of how late something came that did come. */
    public synchronized void observe(long delayMs) {
        if (2 * delayMs > millis() && delayMs <= OUTAGE_MS) {
            peakMs = (double) delayMs;
            peakAtNs = loop.nanoTime();
        }
    }

    public synchronized long millis() {
        if (peakMs == 0) {
            return leastMs;
        }
        double fadedMs = peakMs * StrictMath.pow(0.5, (loop.nanoTime() - peakAtNs) / HALF_LIFE_NS);
        return Math.max(leastMs, (long) (2 * fadedMs));
    }
}
