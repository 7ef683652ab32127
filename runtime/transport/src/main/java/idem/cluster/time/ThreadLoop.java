package idem.cluster.time;

import idem.engine.errors.Errors;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A loop on a real thread and the real clock. */
public final class ThreadLoop implements Loop {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadLoop.class);

    /**
     * A virtual thread keeps its carrier while it waits for a disk, so a burst could stop all the others. Whoever starts a platform
     * thread waits until that has had a core, so these are reused.
     */
    private static final Executor OFFLOADED = new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            2,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("offload").daemon().factory());

    private final ScheduledExecutorService thread;
    private final ThreadProgress progress = new ThreadProgress();

    /** Takes an executor that has one thread. */
    public ThreadLoop(ScheduledExecutorService thread) {
        this.thread = thread;
    }

    /** Makes a loop whose thread begins with its first task. */
    public static ThreadLoop named(String name) {
        var thread = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name(name).daemon().factory());
        thread.setRemoveOnCancelPolicy(true);
        thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        return new ThreadLoop(thread);
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public RandomGenerator random() {
        return ThreadLocalRandom.current();
    }

    @Override
    public void execute(Runnable task) {
        try {
            thread.execute(() -> survive(task));
        } catch (RejectedExecutionException stopping) {
            LOG.debug("a loop has stopped, and drops a task");
        }
    }

    @Override
    public Timer after(Duration delay, Runnable task) {
        try {
            ScheduledFuture<?> scheduled = thread.schedule(() -> survive(task), delay.toNanos(), TimeUnit.NANOSECONDS);
            return () -> scheduled.cancel(false);
        } catch (RejectedExecutionException stopping) {
            return () -> {};
        }
    }

    @Override
    public <T> CompletableFuture<T> offload(Callable<T> work) {
        return Tasks.call(work, OFFLOADED);
    }

    /** Uses the JDK's timer, so that whoever waits is let go even if this loop is stuck or has stopped. */
    @Override
    public <T> CompletableFuture<T> limit(CompletableFuture<T> future, Duration timeout) {
        return future.orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public void close() {
        thread.close();
    }

    @Override
    public Optional<ThreadProgress> progress() {
        return Optional.of(progress);
    }

    private void survive(Runnable task) {
        progress.step();
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            Errors.report("a task of " + Thread.currentThread().getName(), e);
        }
    }
}
