package idem.cluster.speed;

import java.util.function.LongSupplier;

/**
 * Notices that a node is kept from running, as by a quota or by its machine's host: its timers are late one after another, and yet its
 * threads have had hardly any CPU time. That takes no work, and a node that its own threads keep busy never seems so.
 */
final class Starvation {
    /** Longer than a thread usually waits for a core. */
    private static final long LATE_NS = 12_000_000;

    /** One long stop may be over by the time that it is noticed. */
    private static final int LEAST_STOPS = 2;

    private static final long LEAST_SPAN_NS = 80_000_000;
    private static final int LEAST_SLOWDOWN = 7;

    private final LongSupplier cpuNs;

    /** The late timers since the one with which the span began, or -1 if the last was on time. */
    private int stops = -1;

    private long sinceNs;
    private long sinceCpuNs;

    Starvation(LongSupplier cpuNs) {
        this.cpuNs = cpuNs;
    }

    /** Hears of a timer, and says whether that shows the node to be starved. */
    boolean observe(long lateNs, long nowNs) {
        if (lateNs < LATE_NS) {
            stops = -1;
            return false;
        }
        long spanNs = nowNs - sinceNs;
        if (++stops > 0 && (stops < LEAST_STOPS || spanNs < LEAST_SPAN_NS)) {
            return false;
        }
        long nowCpuNs = cpuNs.getAsLong();
        long slowdown = stops == 0 ? 1 : spanNs / Math.max(1, nowCpuNs - sinceCpuNs);
        stops = 0;
        sinceNs = nowNs;
        sinceCpuNs = nowCpuNs;
        return slowdown >= LEAST_SLOWDOWN;
    }

    boolean isSuspected() {
        return stops >= 0;
    }
}
