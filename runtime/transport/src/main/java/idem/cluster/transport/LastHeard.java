package idem.cluster.transport;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** Remembers which nodes have just sent this process anything directly, and so are running, however late their answers are. It is thread-safe. */
public final class LastHeard {
    private static final long LATELY_NS = Duration.ofSeconds(15).toNanos();

    private final Map<Address, Long> heardNs = new ConcurrentHashMap<>();
    private final LongSupplier nanoClock;

    LastHeard(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    void heard(Address node) {
        heardNs.put(node, nanoClock.getAsLong());
    }

    /** A node whose machine says that nothing listens there is not running, whenever it was last heard. */
    void refused(Address node) {
        heardNs.remove(node);
    }

    public Set<Address> lately() {
        long nowNs = nanoClock.getAsLong();
        heardNs.values().removeIf(atNs -> nowNs - atNs > LATELY_NS);
        return Set.copyOf(heardNs.keySet());
    }
}
