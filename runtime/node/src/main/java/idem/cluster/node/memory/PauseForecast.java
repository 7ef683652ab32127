package idem.cluster.node.memory;

/** Says how long the next collection would stop the process, from how long the last ones did. */
final class PauseForecast {
    /** About what small objects cost. Arrays cost far less, but nothing says which kind has been added. */
    private static final double LEAST_MS_PER_BYTE = 1.0 / (1 << 20);
    /** With less alive than this, a collection's time is mostly its fixed cost. */
    private static final long TELLING_BYTES = 128 << 20;

    /** So much of a long young collection is remembered at the next. */
    private static final double YOUNG_KEPT = 0.75;

    private long lastMs;
    private long lastLiveBytes;
    private double youngMs;
    private double promotedBytes;

    /** Hears of a young collection, and of how much it added to the old generation. */
    synchronized void collectedYoung(long addedBytes, long tookMs) {
        youngMs = Math.max(YOUNG_KEPT * youngMs, (double) tookMs);
        promotedBytes = Math.max(YOUNG_KEPT * promotedBytes, (double) addedBytes);
    }

    /** What does not fit in the old generation's {@code freeBytes} is copied to memory that is yet to be touched, which is far slower. */
    synchronized long youngPauseMs(long freeBytes) {
        return (long) Math.max(youngMs, LEAST_MS_PER_BYTE * (promotedBytes - (double) freeBytes));
    }

    synchronized void collected(long liveBytes, long tookMs) {
        lastLiveBytes = liveBytes;
        lastMs = tookMs;
    }

    synchronized long lastMs() {
        return lastMs;
    }

    /** Is for a full collection, and assumes that all that has been added since is alive. */
    synchronized long pauseMs(long oldBytes) {
        double msPerByte = Math.max(LEAST_MS_PER_BYTE, (double) lastMs / Math.max(lastLiveBytes, TELLING_BYTES));
        return lastMs + (long) (msPerByte * Math.max(0, oldBytes - lastLiveBytes));
    }
}
