package idem.cluster.transport;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;

/** Tells from how late this process wakes whether its machine is starved. One or two stalls are only pauses. It is thread-safe. */
final class StarvationDetector {
    private static final long LEAST_NS = Duration.ofMillis(500).toNanos();

    /** A longer stall says nothing about the load. */
    private static final long MOST_NS = Duration.ofSeconds(5).toNanos();

    private static final long REMEMBERED_NS = Duration.ofMinutes(1).toNanos();
    private static final int PAUSES = 2;

    private record Stall(long lengthNs, long endNs) {}

    private final Deque<Stall> recent = new ArrayDeque<>();

    synchronized void observe(long lateNs, long nowNs) {
        forgetOld(nowNs);
        // Several timers may tell of one stall.
        boolean known = !recent.isEmpty() && nowNs - lateNs - recent.getLast().endNs() < 0;
        if (lateNs >= LEAST_NS && lateNs <= MOST_NS && !known) {
            recent.add(new Stall(lateNs, nowNs));
        }
    }

    synchronized void forgetOld(long nowNs) {
        recent.removeIf(stall -> nowNs - stall.endNs() > REMEMBERED_NS);
    }

    /** Returns the second longest stall of the last minute, or 0 if there were few. */
    synchronized long usualNs() {
        return recent.size() <= PAUSES
                ? 0
                : recent.stream()
                        .map(Stall::lengthNs)
                        .sorted(Comparator.reverseOrder())
                        .skip(1)
                        .findFirst()
                        .orElse(0L);
    }

    /**
     * Returns the stall to provide for in timeouts that can't be changed later. The first few understate those to come, so it
     * is the longest, unless that is over twice the usual one and so more likely a pause.
     */
    synchronized long expectedNs() {
        return Math.min(
                2 * usualNs(), recent.stream().mapToLong(Stall::lengthNs).max().orElse(0));
    }
}
