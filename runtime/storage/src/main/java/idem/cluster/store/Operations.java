package idem.cluster.store;

import idem.cluster.time.Loop;
import idem.engine.errors.Errors;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The operations that stop together. It is thread-safe. */
final class Operations implements AutoCloseable {
    private static final Duration RESTART_GAP = Duration.ofSeconds(5);

    private final Loop loop;
    private final Set<Operation<?>> unfinished = Collections.synchronizedSet(new LinkedHashSet<>());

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
        var _ = this.<Void>start(supervision -> supervise(supervision, what, firstStep));
    }

    private void supervise(Operation<Void> supervision, String what, Consumer<Operation<Void>> firstStep) {
        CompletableFuture<Void> attempt = start(firstStep);
        supervision.when(attempt.handle((_, failure) -> Optional.ofNullable(failure)), failure -> {
            supervision.after(RESTART_GAP, () -> supervise(supervision, what, firstStep));
            if (!attempt.isCancelled()) {
                failure.ifPresent(error -> Errors.report(what, error));
            }
        });
    }

    /** Cancels what is still under way. */
    @Override
    public void close() {
        List.copyOf(unfinished).forEach(operation -> operation.result.cancel(false));
    }
}
