package idem.cluster.node.memory;

/**
 * Decides when a node collects its whole heap of its own accord. The JVM would let old garbage grow until it filled the heap.
 * A crowded machine has no room for that, and on any other, memory that is touched for the first time makes the pauses many
 * times as long.
 */
final class FullGcPolicy {
    /** Twice a crowded node's young generation. */
    private static final long CROWDED_GARBAGE_BYTES = 12 << 20;

    private static final long ROOMY_GARBAGE_BYTES = 384 << 20;

    /** The next may take twice as long, which holds up the run, and can cost a leader its office. */
    private static final long LONGEST_PAUSE_MS = 400;

    private final boolean crowded;
    private final long touchedOldBytes;
    private long liveBytes;
    private long pauseMs;

    /** The most that runs have held for their commits, and what that was at the last collection. */
    private long mostPassingBytes;

    private long collectedPassingBytes;

    /** Garbage costs nothing in the {@code touchedOldBytes}, which the JVM touched as it started. */
    FullGcPolicy(boolean crowded, long touchedOldBytes) {
        this.crowded = crowded;
        this.touchedOldBytes = touchedOldBytes;
    }

    /** Hears what runs hold until their commits. That is mostly logs, whose pages are used again, so its growth is no garbage. */
    void observePassing(long bytes) {
        mostPassingBytes = Math.max(mostPassingBytes, bytes);
    }

    boolean isDue(long usedBytes, long oldBytes) {
        if (crowded) {
            return usedBytes > liveBytes + Math.max(liveBytes / 2, CROWDED_GARBAGE_BYTES);
        }
        long knownBytes = liveBytes + mostPassingBytes - collectedPassingBytes;
        return pauseMs <= LONGEST_PAUSE_MS
                && oldBytes > Math.max(touchedOldBytes, knownBytes + Math.max(knownBytes, ROOMY_GARBAGE_BYTES));
    }

    void done(long leftBytes, long tookMs) {
        liveBytes = leftBytes;
        pauseMs = tookMs;
        collectedPassingBytes = mostPassingBytes;
    }
}
