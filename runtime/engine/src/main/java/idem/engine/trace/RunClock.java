package idem.engine.trace;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * One node's reading of the time since a run began. It is thread-safe.
 *
 * <p>Like a Lamport clock, it jumps forward whenever a packet would otherwise arrive before it was sent. So all nodes
 * agree to within the fastest trip between them, whatever their own clocks say. A hop may be charged with some of the
 * time of the opposite one, but the spans of a chain add up to the time that it took.
 */
public final class RunClock {
    static final long NS_PER_US = 1000;

    private final LongSupplier nanoClock;
    private final long originNs;
    private final AtomicLong aheadUs = new AtomicLong();

    public RunClock(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        originNs = nanoClock.getAsLong();
    }

    public long localNs() {
        return nanoClock.getAsLong();
    }

    public long nowUs() {
        return toUs(localNs());
    }

    /** Hears that a packet from another node has arrived, and returns the local time. */
    public long arrival(long sentUs) {
        long nowNs = localNs();
        wasAtLeast(sentUs, nowNs);
        return nowNs;
    }

    public long toLocalNs(long timeUs) {
        return originNs + (timeUs - aheadUs.get()) * NS_PER_US;
    }

    public long toUs(long localNs) {
        return (localNs - originNs) / NS_PER_US + aheadUs.get();
    }

    void wasAtLeast(long timeUs, long localNs) {
        if (timeUs > toUs(localNs)) {
            aheadUs.accumulateAndGet(timeUs - (localNs - originNs) / NS_PER_US, Math::max);
        }
    }
}
