package idem.cluster.node.threads;

import idem.engine.scheduling.SpinningLock;
import java.util.AbstractQueue;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Holds a pool's tasks in their natural order. Unlike the JDK's {@code PriorityBlockingQueue}, it takes no lock to tell its size, wakes
 * no thread under its lock, and has a {@link SpinningLock}. Taking a task allocates nothing, so a full heap can't lose one.
 */
final class WorkQueue extends AbstractQueue<Runnable> implements BlockingQueue<Runnable> {
    private final SpinningLock lock = new SpinningLock();
    private final Queue<Runnable> tasks = new PriorityQueue<>();
    private final Semaphore unclaimed = new Semaphore(0);

    @Override
    public boolean offer(Runnable task) {
        lock.lock();
        try {
            tasks.add(task);
        } finally {
            lock.unlock();
        }
        unclaimed.release();
        return true;
    }

    @Override
    public boolean offer(Runnable task, long timeout, TimeUnit unit) {
        return offer(task);
    }

    @Override
    public void put(Runnable task) {
        add(task);
    }

    @Override
    public Runnable take() throws InterruptedException {
        unclaimed.acquire();
        return removeClaimed();
    }

    @Override
    public @Nullable Runnable poll(long timeout, TimeUnit unit) throws InterruptedException {
        return unclaimed.tryAcquire(timeout, unit) ? removeClaimed() : null;
    }

    @Override
    public @Nullable Runnable poll() {
        return unclaimed.tryAcquire() ? removeClaimed() : null;
    }

    @Override
    public @Nullable Runnable peek() {
        Iterator<Runnable> all = iterator();
        return all.hasNext() ? all.next() : null;
    }

    @Override
    public int size() {
        return unclaimed.availablePermits();
    }

    @Override
    public int remainingCapacity() {
        return Integer.MAX_VALUE;
    }

    /** A pool takes a task back if it was shut down while that was being added. */
    @Override
    public boolean remove(Object task) {
        lock.lock();
        try {
            return tasks.contains(task) && unclaimed.tryAcquire() && tasks.remove(task);
        } finally {
            lock.unlock();
        }
    }

    @Override
    public int drainTo(Collection<? super Runnable> drained) {
        return drainTo(drained, Integer.MAX_VALUE);
    }

    @Override
    public int drainTo(Collection<? super Runnable> drained, int most) {
        int count = 0;
        for (; count < most && unclaimed.tryAcquire(); count++) {
            drained.add(removeClaimed());
        }
        return count;
    }

    /** Iterates over a sorted copy. */
    @Override
    public Iterator<Runnable> iterator() {
        lock.lock();
        try {
            List<Runnable> copy = tasks.stream().sorted().toList();
            return copy.iterator();
        } finally {
            lock.unlock();
        }
    }

    private Runnable removeClaimed() {
        lock.lock();
        try {
            return tasks.remove();
        } finally {
            lock.unlock();
        }
    }
}
