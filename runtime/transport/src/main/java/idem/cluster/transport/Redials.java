package idem.cluster.transport;

import idem.cluster.time.Timeouts;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Spaces the dials of a route that keeps failing. A peer that takes a call and then drops it pays for each handshake, so those dials come ever
 * more slowly. A refusal costs nothing, and means that the node may be about to start. It is thread-safe.
 */
final class Redials {
    private static final long LEAST_GAP_NS = Timeouts.RETRY.toNanos();

    /** A peer that is back must hear from its judges before it has cause to accuse them. */
    private static final long LONGEST_GAP_NS = Duration.ofMillis(800).toNanos();

    /** The gap counts from the start of a dial, so one that has timed out has waited enough. */
    private record Failure(long nextDialNs, long gapNs) {}

    private final Map<Route, Failure> failures = new HashMap<>();

    /** Returns how long a dial must wait, if the last one failed. */
    synchronized OptionalLong begin(Route route, long nowNs) {
        Failure last = failures.get(route);
        if (last == null) {
            return OptionalLong.empty();
        }
        long waitNs = Math.max(0, last.nextDialNs - nowNs);
        failures.put(route, new Failure(nowNs + waitNs, last.gapNs));
        return OptionalLong.of(waitNs);
    }

    synchronized void failed(Route route, boolean wasRefused, long nowNs) {
        Failure last = failures.get(route);
        if (last == null || wasRefused) {
            failures.put(route, new Failure(nowNs + LEAST_GAP_NS, LEAST_GAP_NS));
        } else {
            long gapNs = Math.min(2 * last.gapNs, LONGEST_GAP_NS);
            failures.put(route, new Failure(nowNs + Math.max(LEAST_GAP_NS, last.nextDialNs + gapNs - nowNs), gapNs));
        }
    }

    synchronized void reached(Route route) {
        failures.remove(route);
    }
}
