package idem.cluster.store;

import idem.cluster.time.Loop;
import idem.engine.errors.Errors;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The operations that stop together. It is thread-safe. */
final class Operations implements AutoCloseable {
    private static final Duration RESTART_GAP = Duration.ofSeconds(5);

    private final Loop loop;
    private final Set<Operation<?>> unfinished = Collections.synchronizedSet(new LinkedHashSet<>());
    private volatile boolean isClosed;

    Operations(Loop loop) {
        this.loop = loop;
    }

    /** Takes an operation's first step on the loop. Cancelling the future stops it. */
    <T> CompletableFuture<T> start(Consumer<Operation<T>> firstStep) {
        Operation<T> operation = new Operation<>(loop);
        unfinished.add(operation);
        var _ = operation.result.whenComplete((_, _) -> unfinished.remove(operation));
        operation.run(() -> firstStep.accept(operation));
        return operation.result;
    }

    /** Starts an operation that has no end, and starts it afresh whenever it fails, until these are closed. */
    void keepUp(String what, Consumer<Operation<Void>> firstStep) {
        CompletableFuture<Void> attempt = start(firstStep);
        var _ = attempt.whenComplete((_, failure) -> {
            if (failure != null && !isClosed) {
                loop.after(RESTART_GAP, () -> keepUp(what, firstStep));
                Errors.report(what, failure);
            }
        });
        if (isClosed) {
            attempt.cancel(false);
        }
    }

    /** Cancels what is still under way. */
    @Override
    public void close() {
        isClosed = true;
        List.copyOf(unfinished).forEach(operation -> operation.result.cancel(false));
    }
}
