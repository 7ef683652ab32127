package idem.engine.shard;

/**
 * Finds the moment at which a shard's checkpoint is smallest. A merge queues all its senders' requests until the slowest has sent
 * its mark, and then serves them at once. So its queues rise and fall, and a checkpoint at a trough need not store them.
 * A replay fills them far higher, since the senders' logs all come at once, and then drains them for seconds.
 *
 * <p>Shards may take their checkpoints at any time in an epoch, so a wrong guess only delays a commit.
 */
final class QueueCycle {
    /** Smaller queues are not worth a wait, unless they are large for the heap. */
    private static final long USUAL_LEAST_BYTES = 256 << 10;

    /** This part of the last peak counts as nothing. */
    private static final int SHALLOW_DIVISOR = 5;

    /** Or this part, where objects hold a round, since the next begins to arrive while they finish it. */
    private static final int OVERLAPPING_DIVISOR = 3;

    /** An object that waits for a future mostly holds the requests that it can't finish without it. This is a guess at their size. */
    private static final long HELD_BYTES_PER_OBJECT = 2 << 10;

    private static final int MOST_CYCLES = 2;
    private static final long MOST_WAIT_NS = 10_000_000_000L;

    /** Rounds that overlap may have no trough at all, and nor may queues that a program keeps filled. */
    private static final long SHORT_WAIT_NS = 1_500_000_000;

    /** A longer wait makes every shard's replay longer, so it may last only about ten times as long as storing the queues would. */
    private static final long WAIT_NS_PER_BYTE = 200;

    /** Queues that stand still for this part of a cycle may be waiting for the very commit. */
    private static final int STILL_DIVISOR = 2;

    private static final long MOST_STILL_NS = 1_000_000_000;

    private final long largeBytes;
    private final long leastBytes;
    private long queuedBytes;

    /** The part of those that objects are taken to hold. */
    private long heldBytes;

    private long changedNs;
    private boolean falling;

    private boolean restored;

    /** Whether its objects have ever held much. */
    private boolean overlaps;

    private long peakBytes;

    /** Queues up to this size are as good as at their last trough. */
    private long lowBytes;

    private long startNs;
    private long troughNs;

    /** About the time between two troughs, or 0 until there has been one. */
    private long cycleNs;

    QueueCycle(long largeBytes) {
        leastBytes = Math.min(largeBytes, USUAL_LEAST_BYTES);
        lowBytes = leastBytes;
        this.largeBytes = largeBytes;
    }

    void start(long nowNs, boolean isRestored) {
        restored = isRestored;
        startNs = nowNs;
        troughNs = nowNs;
    }

    void observe(long bytesInQueues, int awaitingObjects, long nowNs) {
        heldBytes = HELD_BYTES_PER_OBJECT * awaitingObjects;
        overlaps |= heldBytes > leastBytes;
        int shallowDivisor = overlaps ? OVERLAPPING_DIVISOR : SHALLOW_DIVISOR;
        long bytes = bytesInQueues + heldBytes;
        changedNs = bytes == queuedBytes ? changedNs : nowNs;
        falling = bytes < queuedBytes;
        queuedBytes = bytes;
        peakBytes = Math.max(peakBytes, bytes);
        if (peakBytes > 2 * lowBytes && bytes <= peakBytes / shallowDivisor) {
            lowBytes = Math.max(leastBytes, peakBytes / shallowDivisor);
            cycleNs = Math.max(nowNs - troughNs, cycleNs - cycleNs / 8);
            troughNs = nowNs;
            peakBytes = bytes;
        }
    }

    /** Says whether a checkpoint that was called for at {@code calledNs} should go on waiting for a trough. */
    boolean isWorthWaiting(long calledNs, long nowNs) {
        long usualPeakBytes = Math.max(peakBytes, OVERLAPPING_DIVISOR * lowBytes);
        long mostWaitNs = Math.clamp(WAIT_NS_PER_BYTE * usualPeakBytes, SHORT_WAIT_NS, MOST_WAIT_NS);
        boolean mayBeReplaying = restored && calledNs - startNs < 2 * mostWaitNs;
        if (mayBeReplaying && queuedBytes > largeBytes) {
            return nowNs - changedNs < MOST_STILL_NS && nowNs - calledNs < mostWaitNs;
        }
        // What objects hold stands still until their future comes, which is for most of a cycle.
        long mostStillNs = heldBytes > lowBytes ? MOST_STILL_NS : Math.min(cycleNs / STILL_DIVISOR, MOST_STILL_NS);
        return queuedBytes > (falling ? leastBytes : lowBytes)
                && nowNs - changedNs < mostStillNs
                && nowNs - calledNs < Math.min(MOST_CYCLES * cycleNs, overlaps ? SHORT_WAIT_NS : mostWaitNs);
    }
}
