package idem.engine.channels;

/**
 * Estimates how long words wait in one queue, from below, at no cost to a request. It follows one position in the stream
 * at a time, and looks only when more arrives.
 */
final class QueueDelay {
    private long followedPosition;
    private long followedSinceNs;
    private long waitedSoFarNs;
    private long lastWaitNs;

    /** Returns the estimate for words that arrive now, behind others. The positions are those before they came. */
    long onArrival(long consumed, long received, long nowNs) {
        if (consumed < followedPosition) {
            waitedSoFarNs = nowNs - followedSinceNs;
        } else {
            lastWaitNs = waitedSoFarNs;
            waitedSoFarNs = 0;
            followedPosition = received + 1;
            followedSinceNs = nowNs;
        }
        return Math.max(lastWaitNs, waitedSoFarNs);
    }
}
