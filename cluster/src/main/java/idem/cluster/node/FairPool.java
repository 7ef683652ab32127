package idem.cluster.node;

import idem.engine.frames.StrandThread;
import idem.engine.scheduling.FairShares;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The threads that run programs. They go first to the run that has lately had least of them, or each step of a light
 * run would queue behind a slice of every busy shard on the node. It is thread-safe.
 */
final class FairPool implements AutoCloseable {
    private final ThreadPoolExecutor pool;
    private final FairShares shares = new FairShares();
    private final AtomicInteger waitingOfLightRuns = new AtomicInteger();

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

    int waitingTasks() {
        return pool.getQueue().size();
    }

    /** Even the rest of one slice is long to wait, for a run that does little but pass requests on. */
    boolean hasWaitingLightRun() {
        return waitingOfLightRuns.get() > 0;
    }

    /** Returns the pool as one run sees it. That run's tasks begin in the order in which they came. */
    Executor newAccount() {
        FairShares.Account account = shares.new Account();
        return task -> new Turn(account, task).queue();
    }

    @Override
    public void close() {
        pool.shutdownNow();
    }

    private final class Turn implements Runnable, Comparable<Turn> {
        private final FairShares.Account account;
        private final FairShares.Rank rank;
        private final boolean light;
        private final Runnable task;

        Turn(FairShares.Account account, Runnable task) {
            this.account = account;
            this.task = task;
            rank = account.nextRank();
            light = shares.isLight(rank);
        }

        /** The count goes up last, since queueing can fail for lack of memory. A worker may have taken it down first. */
        void queue() {
            pool.execute(this);
            if (light) {
                waitingOfLightRuns.incrementAndGet();
            }
        }

        @Override
        public void run() {
            if (light) {
                waitingOfLightRuns.decrementAndGet();
            }
            shares.serve(rank);
            long startNs = System.nanoTime();
            task.run();
            account.charge(System.nanoTime() - startNs);
        }

        @Override
        public int compareTo(Turn other) {
            return rank.compareTo(other.rank);
        }
    }
}
