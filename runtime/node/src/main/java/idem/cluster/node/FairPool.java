package idem.cluster.node;

import idem.engine.scheduling.FairShares;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * The threads that run programs. They go first to the run that has lately had least of them, or each step of a light
 * run would queue behind a slice of every busy shard on the node. It is thread-safe.
 */
final class FairPool implements AutoCloseable {
    private final ThreadPoolExecutor pool;
    private final LongSupplier nanoClock;
    private final FairShares shares = new FairShares();
    private final AtomicInteger waitingOfLightRuns = new AtomicInteger();

    /** Takes a pool whose queue keeps tasks in their natural order. */
    FairPool(ThreadPoolExecutor pool, LongSupplier nanoClock) {
        this.pool = pool;
        this.nanoClock = nanoClock;
    }

    int threads() {
        return pool.getCorePoolSize();
    }

    boolean hasWaitingTasks() {
        return !pool.getQueue().isEmpty();
    }

    int runningTasks() {
        return pool.getActiveCount();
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
            long startNs = nanoClock.getAsLong();
            task.run();
            account.charge(nanoClock.getAsLong() - startNs);
        }

        @Override
        public int compareTo(Turn other) {
            return rank.compareTo(other.rank);
        }
    }
}
