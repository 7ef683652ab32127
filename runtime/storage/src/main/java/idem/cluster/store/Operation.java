package idem.cluster.store;

import idem.cluster.time.Loop;
import idem.engine.errors.Errors;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Work that takes several steps on a loop. Once its result is complete, as when it is cancelled, no further step runs. A
 * step that throws fails it.
 */
final class Operation<T> {
    final CompletableFuture<T> result = new CompletableFuture<>();
    private final Loop loop;

    Operation(Loop loop) {
        this.loop = loop;
    }

    void run(Runnable step) {
        loop.execute(() -> take(step));
    }

    Loop.Timer after(Duration delay, Runnable step) {
        return loop.after(delay, () -> take(step));
    }

    /** Takes a step with a future's value, or fails as that does. */
    <V> void when(CompletableFuture<V> future, Consumer<V> step) {
        var _ = future.whenCompleteAsync(
                (value, failure) -> {
                    if (failure == null) {
                        take(() -> step.accept(value));
                    } else {
                        result.completeExceptionally(Errors.unwrap(failure));
                    }
                },
                loop);
    }

    /** Clears up, on the loop, however it ends. */
    void atEnd(Runnable task) {
        var _ = result.whenCompleteAsync((_, _) -> task.run(), loop);
    }

    private void take(Runnable step) {
        try {
            if (!result.isDone()) {
                step.run();
            }
        } catch (RuntimeException | Error e) {
            result.completeExceptionally(e);
        }
    }
}
