package idem.cluster.time;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** A loop whose time passes only when a test says so. */
public class VirtualLoop implements Loop {
    private record Task(long dueNs, Runnable action) {}

    protected long nowNs;
    private final Queue<Task> tasks = new PriorityQueue<>(Comparator.comparingLong(Task::dueNs));
    private final RandomGenerator random = new SplittableRandom(1);

    public void pass(long ms) {
        long endNs = nowNs + ms * 1_000_000;
        while (!tasks.isEmpty() && tasks.element().dueNs() < endNs) {
            Task next = tasks.remove();
            nowNs = Math.max(nowNs, next.dueNs());
            awaitTurn();
            next.action().run();
        }
        nowNs = Math.max(nowNs, endNs);
    }

    @Override
    public long nanoTime() {
        return nowNs;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void execute(Runnable action) {
        tasks.add(new Task(nowNs, action));
    }

    @Override
    public Timer after(Duration delay, Runnable action) {
        var task = new Task(nowNs + delay.toNanos(), action);
        tasks.add(task);
        return () -> tasks.remove(task);
    }

    @Override
    public <T> CompletableFuture<T> offload(Callable<T> work) {
        return Tasks.call(work, this);
    }

    @Override
    public void close() {
        tasks.clear();
    }

    /** Lets the time pass for which the loop's thread may not run. */
    protected void awaitTurn() {}
}
