package idem.cluster.node;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;

/** One run's share of the node's pool. It counts what the run allocates, and can keep the run off the cores. */
final class RunWorkers implements Executor {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final Executor pool;
    /** For each thread that is running a task, how much it had allocated when it began. */
    private final Map<Thread, Long> running = new ConcurrentHashMap<>();

    private final LongAdder allocated = new LongAdder();
    private final List<Runnable> heldBack = new ArrayList<>();
    private volatile boolean held;
    private volatile boolean starved;

    RunWorkers(Executor pool) {
        this.pool = pool;
    }

    @Override
    public void execute(Runnable task) {
        pool.execute(() -> {
            if (!(held && holdBack(task))) {
                run(task);
            }
        });
    }

    long allocatedBytes() {
        long unfinished = running.entrySet().stream()
                .mapToLong(task -> THREADS.getThreadAllocatedBytes(task.getKey().threadId()) - task.getValue())
                .sum();
        return allocated.sum() + unfinished;
    }

    /** Says whether a task ended for lack of memory, and left its work half done. */
    boolean isStarved() {
        return starved;
    }

    /** Starts no more of the run's tasks until {@link #release}. */
    void hold() {
        held = true;
    }

    synchronized void release() {
        held = false;
        heldBack.forEach(this::execute);
        heldBack.clear();
    }

    private synchronized boolean holdBack(Runnable task) {
        return held && heldBack.add(task);
    }

    private void run(Runnable task) {
        long before = THREADS.getCurrentThreadAllocatedBytes();
        try {
            running.put(Thread.currentThread(), before);
            task.run();
        } catch (OutOfMemoryError e) {
            starved = true;
        } finally {
            running.remove(Thread.currentThread());
            allocated.add(THREADS.getCurrentThreadAllocatedBytes() - before);
        }
    }
}
