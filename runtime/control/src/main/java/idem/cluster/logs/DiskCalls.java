package idem.cluster.logs;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Knows how long the calls to a disk that are under way have taken. Any thread may call it. */
final class DiskCalls {
    private static final long HUNG_AFTER_NS = TimeUnit.SECONDS.toNanos(10);

    interface Call extends AutoCloseable {
        @Override
        void close();
    }

    private final Map<Thread, Long> begunNs = new ConcurrentHashMap<>();
    private final LongSupplier nanoClock;

    DiskCalls(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    Call begin() {
        begunNs.put(Thread.currentThread(), nanoClock.getAsLong());
        return () -> begunNs.remove(Thread.currentThread());
    }

    boolean isAnyHung() {
        return begunNs.values().stream().anyMatch(sinceNs -> nanoClock.getAsLong() - sinceNs > HUNG_AFTER_NS);
    }
}
