package idem.cluster.store;

import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Runs blocking steps on virtual threads, behind futures whose cancellation stops them. */
final class Operations implements AutoCloseable {
    private final Map<Thread, CompletableFuture<?>> unfinished = new ConcurrentHashMap<>();

    <T> CompletableFuture<T> start(Callable<T> steps) {
        CompletableFuture<T> result = new CompletableFuture<>();
        Thread thread = Thread.startVirtualThread(() -> {
            try {
                result.complete(steps.call());
            } catch (Exception | OutOfMemoryError e) {
                result.completeExceptionally(e);
            }
        });
        unfinished.put(thread, result);
        var _ = result.whenComplete((_, error) -> {
            unfinished.remove(thread);
            if (error != null && !thread.equals(Thread.currentThread())) {
                thread.interrupt();
            }
        });
        return result;
    }

    /** Cancels what is still under way. */
    @Override
    public void close() {
        unfinished.values().forEach(operation -> operation.cancel(true));
    }
}
