package idem.engine.channels;

/**
 * Estimates how long words wait in one queue, at no cost to a request: its length over the rate at which it has lately
 * been served, as Little's law has it. It looks only when more arrives.
 */
final class QueueDelay {
    /** The rate is measured over about so many times the wait, and a wait is believed up to so many times that span. */
    private static final int REACH = 2;

    private long sincePosition;
    private long sinceNs;

    QueueDelay(long consumed, long nowNs) {
        restart(consumed, nowNs);
    }

    /** Forgets the rate, since the queue has been empty. */
    void restart(long consumed, long nowNs) {
        sincePosition = consumed;
        sinceNs = nowNs;
    }

    /** Returns the estimate for words that arrive now, behind others. The positions are those before they came. */
    long onArrival(long consumed, long received, long nowNs) {
        long served = consumed - sincePosition;
        long queued = received - consumed;
        long spanNs = nowNs - sinceNs;
        if (served > REACH * queued) {
            sincePosition += served / 2;
            sinceNs += spanNs / 2;
        }
        return served == 0 ? spanNs : (long) ((double) spanNs * Math.min(REACH, (double) queued / (double) served));
    }
}
