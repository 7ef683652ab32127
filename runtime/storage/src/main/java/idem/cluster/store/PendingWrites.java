package idem.cluster.store;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** The writes that a disk has begun and not ended, by which a hang of only those is noticed. It is thread-safe. */
final class PendingWrites {
    /** This allows for a disk as slow as 1 MB/s. */
    private static final long NS_PER_BYTE = 1000;

    record Write(long begunNs, long bytes, CompletableFuture<Void> ended) {}

    private final LongSupplier nanoClock;
    private final Set<Write> underWay = ConcurrentHashMap.newKeySet();

    PendingWrites(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** Is told how many bytes the write may have to sync. */
    Write begin(long bytes) {
        var write = new Write(nanoClock.getAsLong(), bytes, new CompletableFuture<>());
        underWay.add(write);
        return write;
    }

    void end(Write write) {
        underWay.remove(write);
        write.ended().complete(null);
    }

    /** Completes once those have ended that have had more time by now than all of them together need. */
    CompletableFuture<?> overdue() {
        long dueNs = nanoClock.getAsLong()
                - NS_PER_BYTE * underWay.stream().mapToLong(Write::bytes).sum();
        return CompletableFuture.allOf(underWay.stream()
                .filter(write -> write.begunNs() - dueNs <= 0)
                .map(Write::ended)
                .toArray(CompletableFuture<?>[]::new));
    }
}
