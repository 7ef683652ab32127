package idem.cluster.store;

import idem.cluster.time.Loop;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The operations that stop together. It is thread-safe. */
final class Operations implements AutoCloseable {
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

    /** Cancels what is still under way. */
    @Override
    public void close() {
        List.copyOf(unfinished).forEach(operation -> operation.result.cancel(false));
    }
}
