package idem.engine.coordinator;

import idem.engine.run.RunCommand;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Proposes a coordinator's commands. It makes one decision at a time. One that fails is made again from newer facts, or
 * prompted again by a host. The coordinator calls it under its own lock.
 */
final class Proposer {
    private final Object lock;
    private final Function<RunCommand, CompletableFuture<?>> propose;
    private boolean deciding;

    /** What a sequel has thrown, in a future that nobody reads. */
    private @Nullable RuntimeException broken;

    /** Takes the coordinator's {@code lock}, since proposals complete on other threads. */
    Proposer(Object lock, Function<RunCommand, CompletableFuture<?>> propose) {
        this.lock = lock;
        this.propose = propose;
    }

    boolean isDeciding() {
        return deciding;
    }

    /** Proposes a command, unless another decision is under way. */
    void decide(RunCommand command) {
        attempt(() -> propose(command));
    }

    /** Begins a decision that takes more than a proposal, unless another is under way. */
    void attempt(Supplier<CompletableFuture<?>> decision) {
        if (!deciding) {
            deciding = true;
            var _ = decision.get().whenComplete((_, _) -> underLock(() -> deciding = false));
        }
    }

    /** Proposes a command whether or not a decision is under way. Any thread may call it. */
    CompletableFuture<?> propose(RunCommand command) {
        return propose.apply(command);
    }

    /** Runs what follows from a proposal under the coordinator's lock. Any thread may call it. */
    void underLock(Runnable sequel) {
        synchronized (lock) {
            try {
                sequel.run();
            } catch (RuntimeException e) {
                broken = e;
            }
        }
    }

    /** Throws what a sequel has thrown, since that may have left the coordinator half changed. */
    void requireSound() {
        if (broken != null) {
            throw broken;
        }
    }
}
