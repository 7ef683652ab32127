package idem.cluster.node;

/** Says how long a full collection would stop the process, from how long the last one did. */
final class PauseForecast {
    /** About what small objects cost. Arrays cost far less, but nothing says which kind has been added. */
    private static final double LEAST_MS_PER_BYTE = 1.0 / (1 << 20);
    /** With less alive than this, a collection's time is mostly its fixed cost. */
    private static final long TELLING_BYTES = 128 << 20;

    private long lastMs;
    private long lastLiveBytes;

    synchronized void collected(long liveBytes, long tookMs) {
        lastLiveBytes = liveBytes;
        lastMs = tookMs;
    }

    synchronized long lastMs() {
        return lastMs;
    }

    /** Assumes that all that has been added since is alive. */
    synchronized long pauseMs(long oldBytes) {
        double msPerByte = Math.max(LEAST_MS_PER_BYTE, (double) lastMs / Math.max(lastLiveBytes, TELLING_BYTES));
        return lastMs + (long) (msPerByte * Math.max(0, oldBytes - lastLiveBytes));
    }
}
