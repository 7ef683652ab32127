package idem.cluster.transport;

import java.time.Duration;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Faults that a node inflicts on its own links with other nodes, for tests on one machine. Clients are spared.
 *
 * @param delayMicros added to each frame that the node sends
 * @param jitterMicros a random extra delay of up to this much; frames still keep their order
 * @param resetsPerSecond how often, on average, each connection is broken
 * @param cutTo the peers to which frames are silently lost
 * @param cutFrom the peers from which frames are silently lost
 */
public record Faults(
        long delayMicros, long jitterMicros, double resetsPerSecond, Set<Address> cutTo, Set<Address> cutFrom) {
    public static final Faults NONE = new Faults(0, 0, 0, Set.of(), Set.of());

    public Faults {
        if (delayMicros < 0 || jitterMicros < 0 || !(resetsPerSecond >= 0)) {
            throw new IllegalArgumentException("a delay, a jitter or a rate of resets can't be negative");
        }
        cutTo = Set.copyOf(cutTo);
        cutFrom = Set.copyOf(cutFrom);
    }

    public Faults withDelay(Duration delay, Duration jitter) {
        return new Faults(delay.toNanos() / 1_000, jitter.toNanos() / 1_000, resetsPerSecond, cutTo, cutFrom);
    }

    public Faults withResets(double perSecond) {
        return new Faults(delayMicros, jitterMicros, perSecond, cutTo, cutFrom);
    }

    public Faults withCuts(Set<Address> to, Set<Address> from) {
        return new Faults(delayMicros, jitterMicros, resetsPerSecond, to, from);
    }

    boolean cuts(Address peer) {
        return cutTo.contains(peer) || cutFrom.contains(peer);
    }

    long drawDelayNs(RandomGenerator random) {
        long jitter = jitterMicros == 0 ? 0 : random.nextLong(jitterMicros + 1);
        return (delayMicros + jitter) * 1_000;
    }
}
