package idem.cluster.leader;

import java.util.concurrent.TimeUnit;

/**
 * A clock that runs only while its owner does. Time that the leader spent paused or starved says nothing about the
 * nodes that it did not hear meanwhile.
 */
public final class AwakeClock {
    private static final long LONGEST_STEP_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private long lastNs;
    private long awakeNs;

    public AwakeClock(long nowNs) {
        lastNs = nowNs;
    }

    void advanceTo(long nowNs) {
        awakeNs += Math.min(nowNs - lastNs, LONGEST_STEP_NS);
        lastNs = nowNs;
    }

    public long millis() {
        return TimeUnit.NANOSECONDS.toMillis(awakeNs);
    }
}
