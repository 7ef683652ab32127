package idem.cluster.time;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Runs tasks one at a time, now or later, and is their clock and their source of chance. Any thread may call it. A task
 * must not block. Once the process is stopping, tasks are dropped.
 */
public interface Loop extends Executor, AutoCloseable {
    /** A task that is yet to run. */
    interface Timer {
        void cancel();
    }

    /** Reads a clock that never goes back, and starts anywhere. */
    long nanoTime();

    RandomGenerator random();

    Timer after(Duration delay, Runnable task);

    /** Runs work that is too long for a loop, or that may block for a moment, somewhere else. It completes there. */
    <T> CompletableFuture<T> offload(Callable<T> work);

    /** Drops the timers, and waits for the tasks that are due. */
    @Override
    void close();

    /** Hears that the task which is running has done work that takes a usual core so long. Only a simulated loop has to be told. */
    default void charge(long usualNs) {}

    /** Returns the progress of the loop's thread, unless it is simulated. */
    default Optional<ThreadProgress> progress() {
        return Optional.empty();
    }

    default CompletableFuture<Void> pause(Duration time) {
        CompletableFuture<Void> over = new CompletableFuture<>();
        after(time, () -> over.complete(null));
        return over;
    }

    /** Fails a future with a {@link TimeoutException} unless it completes in time, and returns it. */
    default <T> CompletableFuture<T> limit(CompletableFuture<T> future, Duration timeout) {
        Timer timer = after(timeout, () -> future.completeExceptionally(new TimeoutException()));
        var _ = future.whenComplete((_, _) -> timer.cancel());
        return future;
    }

    /** Runs a task again and again, for as long as the process lives, even if it throws. */
    default void every(Supplier<Duration> gap, Runnable task) {
        new RepeatingTask(this, gap, task).schedule();
    }
}
