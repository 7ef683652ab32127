package idem.cluster.node.threads;

import idem.cluster.protocol.RunShare;
import idem.engine.scheduling.FairShares;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * The threads that run programs. They go first to the run that has lately had least of them for its weight, or each step of a light
 * run would queue behind a slice of every busy shard on the node. It is thread-safe.
 */
public final class FairPool implements AutoCloseable {
    /** Each has a stack, and perhaps a chunk of input on its way. */
    private static final int MOST_SPARE_THREADS = 64;

    /** A slice takes milliseconds, unless it is in a method of the JDK, which can't be paused. */
    private static final long LONGEST_TURN_NS = TimeUnit.SECONDS.toNanos(1);

    private final Set<Turn> running = ConcurrentHashMap.newKeySet();
    private final ThreadPoolExecutor pool;
    private final int threads;
    private final LongSupplier nanoClock;
    private final FairShares shares = new FairShares();
    private final AtomicInteger waitingOfLightRuns = new AtomicInteger();
    private int blocked;

    /** Takes a pool whose queue keeps tasks in their natural order. */
    public FairPool(ThreadPoolExecutor pool, LongSupplier nanoClock) {
        this.pool = pool;
        this.nanoClock = nanoClock;
        threads = pool.getCorePoolSize();
    }

    int threads() {
        return threads;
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

    /** Returns the pool as one run sees it, whose {@link RunShare#weight} may change. That run's tasks begin in the order in which they came. */
    Executor newAccount(IntSupplier weight) {
        FairShares.Account account = shares.new Account();
        return task -> new Turn(account, weight.getAsInt(), task).queue();
    }

    /** Has one of its threads wait for something, while a spare one takes its place. */
    void block(Runnable wait) {
        try {
            countBlocked(1);
            wait.run();
        } finally {
            countBlocked(-1);
        }
    }

    /** Has a spare thread take the place of each that a task has kept from another run for too long. Call it regularly. */
    void replaceOverrunning() {
        long nowNs = nanoClock.getAsLong();
        for (Turn turn : running) {
            if (nowNs - turn.startNs > LONGEST_TURN_NS
                    && pool.getQueue().stream()
                            .anyMatch(task -> task instanceof Turn other && !other.account.equals(turn.account))) {
                turn.replace();
            }
        }
    }

    @Override
    public void close() {
        pool.shutdownNow();
    }

    /** A thread that is one too many ends once it has finished its task. */
    private synchronized void countBlocked(int change) {
        blocked += change;
        int size = threads + Math.min(blocked, MOST_SPARE_THREADS);
        pool.setMaximumPoolSize(Math.max(size, pool.getCorePoolSize()));
        pool.setCorePoolSize(size);
        pool.setMaximumPoolSize(size);
    }

    private final class Turn implements Runnable, Comparable<Turn> {
        private final FairShares.Account account;
        private final FairShares.Rank rank;
        private final int weight;
        private final boolean light;
        private final Runnable task;
        private volatile long startNs;

        Turn(FairShares.Account account, int weight, Runnable task) {
            this.account = account;
            this.weight = weight;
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
            startNs = nanoClock.getAsLong();
            boolean isListed = list();
            try {
                task.run();
            } finally {
                if (isListed && !running.remove(this)) {
                    countBlocked(-1);
                }
            }
            account.charge(nanoClock.getAsLong() - startNs, (double) RunShare.MOST_WEIGHT / weight);
        }

        /** The task must run even on a full heap, since nobody else would hear that it was lost. */
        private boolean list() {
            try {
                return running.add(this);
            } catch (OutOfMemoryError _) {
                return running.contains(this);
            }
        }

        void replace() {
            synchronized (FairPool.this) {
                if (running.remove(this)) {
                    countBlocked(1);
                }
            }
        }

        @Override
        public int compareTo(Turn other) {
            return rank.compareTo(other.rank);
        }
    }
}
