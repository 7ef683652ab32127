package idem.cluster.client;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** A process may run many commands, and must be able to end one that is waiting. */
public final class Interruptibly {
    private Interruptibly() {}

    /** Does as {@link java.util.concurrent.CompletableFuture#join}, but throws {@link ClusterException} if the thread is interrupted, which it stays. */
    public static <T> T join(Future<T> future) {
        try {
            return future.get();
        } catch (ExecutionException e) {
            throw new CompletionException(e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ClusterException("interrupted while waiting for the cluster", e);
        }
    }
}
