package idem.cluster.client;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * A time limit that runs only while this process does. Time for which it was paused says nothing about the cluster. Its
 * owner must look at it every second or so, since a longer gap is taken for a pause.
 */
public final class AwakeDeadline {
    private static final long LONGEST_STEP_NS = Duration.ofSeconds(2).toNanos();

    private final Duration limit;
    private final LongSupplier nanoClock;
    private long lastNs;
    private long awakeNs;

    public AwakeDeadline(Duration limit) {
        this(limit, System::nanoTime);
    }

    AwakeDeadline(Duration limit, LongSupplier nanoClock) {
        this.limit = limit;
        this.nanoClock = nanoClock;
        this.lastNs = nanoClock.getAsLong();
    }

    public boolean hasPassed() {
        advance();
        return awakeNs > limit.toNanos();
    }

    /** Counts the time since the last look. */
    void advance() {
        long nowNs = nanoClock.getAsLong();
        awakeNs += Math.min(nowNs - lastNs, LONGEST_STEP_NS);
        lastNs = nowNs;
    }

    void restart() {
        advance();
        awakeNs = 0;
    }
}
