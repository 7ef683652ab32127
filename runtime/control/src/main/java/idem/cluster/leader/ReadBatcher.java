package idem.cluster.leader;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets reads share confirmations of leadership, so that a thousand at once cost the voters two. It is thread-safe. */
final class ReadBatcher {
    private final Supplier<CompletableFuture<?>> confirmation;
    private boolean confirming;

    /** A confirmation that is under way began too early for a new read, which therefore waits for the next. */
    private @Nullable CompletableFuture<Void> next;

    ReadBatcher(Supplier<CompletableFuture<?>> confirmation) {
        this.confirmation = confirmation;
    }

    /** Completes once a confirmation that began after this call has succeeded. */
    CompletableFuture<?> confirm() {
        CompletableFuture<Void> confirmed;
        synchronized (this) {
            if (next == null) {
                next = new CompletableFuture<>();
            }
            confirmed = next;
            if (confirming) {
                return confirmed;
            }
            confirming = true;
        }
        beginNext();
        return confirmed;
    }

    private void beginNext() {
        CompletableFuture<Void> waiting;
        synchronized (this) {
            waiting = next;
            next = null;
            confirming = waiting != null;
        }
        if (waiting != null) {
            var _ = CompletableFuture.completedFuture(confirmation)
                    .thenCompose(Supplier::get)
                    .whenComplete((_, failure) -> {
                        var _ = failure == null ? waiting.complete(null) : waiting.completeExceptionally(failure);
                        beginNext();
                    });
        }
    }
}
