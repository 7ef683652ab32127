package idem.cluster.node;

import java.time.Duration;

/**
 * Says when to build a leadership again from the ledger after an error. That mends what the error left half changed, but costs an entry and
 * every coordinator. So it is done at once, and ever more rarely while the error comes back.
 */
final class RebuildPace {
    private static final long LEAST_GAP_NS = Duration.ofSeconds(1).toNanos();

    /** An error that comes so long after a rebuild is taken for a new one. */
    private static final long CALM_NS = Duration.ofMinutes(1).toNanos();

    private long rebuiltNs;
    private long gapNs;
    private boolean isWanted;

    RebuildPace(long nowNs) {
        rebuiltNs = nowNs - CALM_NS;
    }

    void erred(long nowNs) {
        if (!isWanted) {
            isWanted = true;
            gapNs = nowNs - rebuiltNs >= CALM_NS ? 0 : Math.max(LEAST_GAP_NS, 2 * gapNs);
        }
    }

    boolean mustWait(long nowNs) {
        return isWanted && nowNs - rebuiltNs < gapNs;
    }

    /** Hears that a leadership is being built, whatever for. */
    void builds(long nowNs) {
        if (isWanted) {
            isWanted = false;
            rebuiltNs = nowNs;
        }
    }
}
