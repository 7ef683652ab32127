package idem.cluster.consensus;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Has a voter that has just stood still allow the others to do the same. Machines are often starved together, as under one host
 * or one load, and another leader would then fare no better. It only puts elections off. It is thread-safe.
 */
final class StallGrace {
    /** A longer silence is a failure, whatever its cause. */
    static final Duration LENGTH = Duration.ofSeconds(5);

    private static final long LEAST_STALL_NS = Duration.ofMillis(500).toNanos();

    private final LongSupplier nanoClock;
    private long awakeNs;
    private long endsNs;

    StallGrace(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        awakeNs = nanoClock.getAsLong();
        endsNs = awakeNs;
    }

    /** Must be asked several times a second. Whichever thread wakes first after a stall is thus told of it. */
    synchronized boolean lasts() {
        long nowNs = nanoClock.getAsLong();
        if (nowNs - awakeNs >= LEAST_STALL_NS && nowNs - awakeNs <= LENGTH.toNanos()) {
            endsNs = nowNs + LENGTH.toNanos();
        }
        awakeNs = nowNs;
        return nowNs - endsNs < 0;
    }

    /** Takes note that the leader has surely failed. */
    synchronized void end() {
        awakeNs = nanoClock.getAsLong();
        endsNs = awakeNs;
    }
}
