package idem.cluster.time;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets callers share the rounds of some work, such as a sync, so that a thousand at once cost two. It is thread-safe. */
public final class RoundBatcher {
    private final Supplier<CompletableFuture<?>> round;
    private boolean underWay;

    /** A round that is under way began too early for a new caller, which therefore waits for the next. */
    private @Nullable CompletableFuture<Void> next;

    public RoundBatcher(Supplier<CompletableFuture<?>> round) {
        this.round = round;
    }

    /** Completes once a round that began after this call has succeeded. */
    public CompletableFuture<?> next() {
        CompletableFuture<Void> awaited;
        synchronized (this) {
            if (next == null) {
                next = new CompletableFuture<>();
            }
            awaited = next;
            if (underWay) {
                return awaited;
            }
            underWay = true;
        }
        beginNext();
        return awaited;
    }

    private void beginNext() {
        CompletableFuture<Void> waiting;
        synchronized (this) {
            waiting = next;
            next = null;
            underWay = waiting != null;
        }
        if (waiting != null) {
            var _ = CompletableFuture.completedFuture(round)
                    .thenCompose(Supplier::get)
                    .whenComplete((_, failure) -> {
                        var _ = failure == null ? waiting.complete(null) : waiting.completeExceptionally(failure);
                        beginNext();
                    });
        }
    }
}
