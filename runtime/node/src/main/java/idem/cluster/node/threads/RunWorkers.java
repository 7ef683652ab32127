package idem.cluster.node.threads;

import com.sun.management.ThreadMXBean;
import idem.cluster.protocol.RunShare;
import idem.engine.ports.Threads;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

/** One run's share of the node's pool. It counts what the run allocates, and can keep the run off the cores. */
public final class RunWorkers implements Threads {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final FairPool pool;
    private final Executor account;
    private final BooleanSupplier hasStragglers;

    private final Map<Thread, RunningTask> running = new ConcurrentHashMap<>();
    private final LongAdder allocated = new LongAdder();
    private final List<Runnable> heldBack = new ArrayList<>();
    private final AtomicInteger unfinished = new AtomicInteger();
    private volatile int weight = RunShare.MOST_WEIGHT;
    private boolean free;
    private volatile boolean held;
    private volatile boolean starved;

    private static final class RunningTask {
        /** How much its thread had allocated when it began. */
        final long allocatedBefore;

        /** Whether it has gone on for long after its run was held. */
        volatile boolean isOverdue;

        RunningTask(long allocatedBefore) {
            this.allocatedBefore = allocatedBefore;
        }
    }

    public RunWorkers(FairPool pool) {
        this(pool, () -> false);
    }

    RunWorkers(FairPool pool, BooleanSupplier hasStragglers) {
        this.hasStragglers = hasStragglers;
        this.pool = pool;
        account = pool.newAccount(() -> weight);
    }

    /** See {@link RunShare#weight}. */
    void setWeight(int weight) {
        this.weight = weight;
    }

    public int weight() {
        return weight;
    }

    @Override
    public void execute(Runnable task) {
        unfinished.incrementAndGet();
        account.execute(() -> run(task));
    }

    @Override
    public boolean areWanted() {
        return held || pool.hasWaitingTasks();
    }

    @Override
    public boolean areWantedByOthers() {
        return held || pool.waitingTasks() > unfinished.get() - running.size();
    }

    @Override
    public boolean mayServeOthers() {
        return held || pool.runningTasks() > running.size();
    }

    @Override
    public boolean areUrgentlyWanted() {
        return pool.hasWaitingLightRun();
    }

    @Override
    public long allocatedByThisThread() {
        return THREADS.getCurrentThreadAllocatedBytes();
    }

    /** Says whether a task is held back, or is waiting for a core, or is on one and not overdue. */
    public synchronized boolean hasWork() {
        long overdue = running.values().stream().filter(task -> task.isOverdue).count();
        return !heldBack.isEmpty() || unfinished.get() > overdue;
    }

    @Override
    public boolean hasStragglers() {
        return hasStragglers.getAsBoolean();
    }

    /** Says whether none of the run's tasks is on a core. */
    public boolean isResting() {
        return running.isEmpty();
    }

    /** Says whether a task that is not overdue is on a core. */
    public boolean isExpectedToRest() {
        return running.values().stream().anyMatch(task -> !task.isOverdue);
    }

    /** Marks the tasks that are on a core now as not worth waiting for. */
    public void markOverdue() {
        running.values().forEach(task -> task.isOverdue = true);
    }

    /** Counts the bytes that the run's tasks have allocated so far. */
    public long allocatedBytes() {
        long inProgress = running.entrySet().stream()
                .mapToLong(task ->
                        THREADS.getThreadAllocatedBytes(task.getKey().threadId()) - task.getValue().allocatedBefore)
                .sum();
        return allocated.sum() + inProgress;
    }

    /** Unlike {@link #allocatedBytes}, it allocates nothing itself. */
    public long allocatedByEndedTasks() {
        return allocated.sum();
    }

    @Override
    public boolean areStarved() {
        return starved;
    }

    /** Acts as if one of the run's tasks had ended for lack of memory, and left its work half done. It allocates nothing. */
    public void starve() {
        starved = true;
    }

    /** Starts no more of the run's tasks until {@link #release}. */
    public synchronized void hold() {
        held = !free;
    }

    /** Lets a run that has stopped clear up, whatever the guard was in the middle of. */
    public synchronized void releaseForGood() {
        free = true;
        release();
    }

    public synchronized void release() {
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
            running.put(Thread.currentThread(), new RunningTask(before));
            if (!(held && holdBack(task))) {
                task.run();
            }
        } catch (OutOfMemoryError e) {
            starve();
        } finally {
            running.remove(Thread.currentThread());
            unfinished.decrementAndGet();
            allocated.add(THREADS.getCurrentThreadAllocatedBytes() - before);
        }
    }

    /** The threads that were running the run's tasks when this was made, and have not been seen to leave them. */
    final class Stragglers {
        private final Map<Thread, Long> cpuNsThen = new ConcurrentHashMap<>();

        Stragglers() {
            running.keySet().forEach(thread -> cpuNsThen.put(thread, cpuNs(thread)));
        }

        boolean haveLeft() {
            cpuNsThen.keySet().retainAll(running.keySet());
            return cpuNsThen.isEmpty();
        }

        /** Returns the most time that one of them has spent on a core since. */
        long mostCpuNs() {
            return cpuNsThen.entrySet().stream()
                    .mapToLong(then -> cpuNs(then.getKey()) - then.getValue())
                    .max()
                    .orElse(0);
        }

        private static long cpuNs(Thread thread) {
            return THREADS.getThreadCpuTime(thread.threadId());
        }
    }
}
