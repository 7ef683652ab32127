package idem.cluster.node;

import idem.engine.frames.StrandThread;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The threads that run programs. They go first to the run that has lately had least of them, or each step of a light
 * run would queue behind a slice of every busy shard on the node. It is thread-safe.
 */
final class FairPool implements AutoCloseable {
    /** How far ahead of the busy runs one may get by having been idle. */
    private static final long MOST_CREDIT_NS = 20_000_000;

    /** A task that took longer was most likely held up by a pause, which its run should not have to pay off. */
    private static final long MOST_CHARGE_NS = 50_000_000;

    private final ThreadPoolExecutor pool;
    private final AtomicLong tickets = new AtomicLong();

    /** The highest rank that has been served. */
    private final AtomicLong levelNs = new AtomicLong();

    FairPool(int threads) {
        AtomicInteger made = new AtomicInteger();
        pool = new ThreadPoolExecutor(
                threads,
                threads,
                0,
                TimeUnit.SECONDS,
                new PriorityBlockingQueue<>(),
                task -> {
                    Thread thread = new StrandThread(task, "worker-" + made.getAndIncrement());
                    thread.setDaemon(true);
                    return thread;
                },
                new ThreadPoolExecutor.DiscardPolicy());
    }

    int threads() {
        return pool.getCorePoolSize();
    }

    boolean hasWaitingTasks() {
        return !pool.getQueue().isEmpty();
    }

    /** Returns the pool as one run sees it. That run's tasks begin in the order in which they came. */
    Executor newAccount() {
        AtomicLong usedNs = new AtomicLong();
        return task -> {
            long rankNs = usedNs.accumulateAndGet(levelNs.get() - MOST_CREDIT_NS, Math::max);
            pool.execute(new Turn(rankNs, usedNs, task));
        };
    }

    @Override
    public void close() {
        pool.shutdownNow();
    }

    private final class Turn implements Runnable, Comparable<Turn> {
        private final long ticket = tickets.getAndIncrement();
        private final long rankNs;
        private final AtomicLong usedNs;
        private final Runnable task;

        Turn(long rankNs, AtomicLong usedNs, Runnable task) {
            this.rankNs = rankNs;
            this.usedNs = usedNs;
            this.task = task;
        }

        @Override
        public void run() {
            levelNs.accumulateAndGet(rankNs, Math::max);
            long startNs = System.nanoTime();
            task.run();
            usedNs.addAndGet(Math.min(System.nanoTime() - startNs, MOST_CHARGE_NS));
        }

        @Override
        public int compareTo(Turn other) {
            return rankNs != other.rankNs ? Long.compare(rankNs, other.rankNs) : Long.compare(ticket, other.ticket);
        }
    }
}
