package idem.engine.host;

import idem.engine.ports.Threads;
import idem.engine.replay.Sample;
import idem.engine.scheduling.ShardScheduler;
import idem.engine.shard.Shard;
import idem.engine.shard.ShardEnvironment;
import idem.engine.tasks.TaskLoan;
import idem.engine.tasks.TaskQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has a node's idle workers run the tasks of its busy shards, since a shard itself has only one worker at a time. Each gets a loan
 * of about one slice, which the shard treats as it does a loan to another node. It is thread-safe.
 *
 * <p>Tasks that run side by side need more memory than they would in turn. So the loans that are out are limited by what their
 * shards' tasks have lately allocated, and one that outgrows the limit is given up. If the heap fills all the same, as when each begins
 * with one huge array, the node's next host for the run shares and borrows nothing. See journal/bugs/shared-tasks-fill-the-heap.md.
 */
final class TaskSharing {
    private static final int HEAP_PER_LOANED_BYTE = 4;

    /** What a task is expected to allocate falls by at most one part in so many, whenever some have finished. */
    private static final int FORGETTING = 16;

    private final Threads workers;
    private final ShardScheduler scheduler;
    private final Borrower borrower;
    private final Supplier<@Nullable Sample> sample;
    private final int cores;
    private final AtomicLong freeBytes;
    private final AtomicLong tasksRun = new AtomicLong();
    private volatile MemoryHistory history = new MemoryHistory(0, false);

    TaskSharing(
            Threads workers,
            ShardScheduler scheduler,
            Borrower borrower,
            Supplier<@Nullable Sample> sample,
            HostSettings settings) {
        this.workers = workers;
        this.scheduler = scheduler;
        this.borrower = borrower;
        this.sample = sample;
        cores = settings.cores();
        freeBytes = new AtomicLong(settings.heapBytes() / HEAP_PER_LOANED_BYTE);
    }

    long tasksRun() {
        return tasksRun.get();
    }

    MemoryHistory history() {
        return history;
    }

    void use(MemoryHistory nodesHistory) {
        history = nodesHistory;
    }

    /** Says whether it would take another node's tasks. */
    boolean hasRoom() {
        return !history.economizes() && borrower.hasRoom(cores);
    }

    /** Runs another node's tasks, or leaves them to it. The run must not fail if they fill the heap. */
    void borrow(int lender, TaskLoan.Out loan, ShardEnvironment world) {
        if (!history.economizes()) {
            history.spareRoomUsed();
            borrower.borrow(lender, loan, world, sample.get());
        }
    }

    /** What one loan may allocate. The worker that has the loan calls it. */
    final class Reservation {
        private long reservedBytes;
        private long allocatedBytes;

        private Reservation(long bytes) {
            reservedBytes = bytes;
            freeBytes.addAndGet(-bytes);
        }

        /** Runs a slice of the loan, and grows to all that the loan has allocated. Says whether there was room for that. */
        boolean isEnoughAfter(Runnable slice) {
            allocatedBytes -= workers.allocatedByThisThread();
            slice.run();
            allocatedBytes += workers.allocatedByThisThread();
            long moreBytes = Math.max(0, allocatedBytes - reservedBytes);
            reservedBytes += moreBytes;
            return moreBytes == 0 || freeBytes.addAndGet(-moreBytes) >= 0;
        }

        private void release() {
            freeBytes.addAndGet(reservedBytes);
        }
    }

    /** One shard's part. The worker that has the shard calls it. */
    final class Sharer {
        private final ShardRunner runner;
        private long taskBytes = 1;
        private long finishedTasks;

        /** What the shard's slices have allocated since a task last finished in one. */
        private long allocatedBytes;

        private boolean isMeasuring;

        Sharer(ShardRunner runner) {
            this.runner = runner;
        }

        /** Comes before the shard is started or restored. */
        void prepare(TaskQueue tasks) {
            tasks.whenInterleaving(() -> history.spareRoomUsed());
            if (history.restartsTasks()) {
                tasks.restartParkedTasks();
            }
        }

        void beforeSlice(Shard shard) {
            TaskQueue tasks = shard.tasks();
            if (history.economizes()) {
                tasks.runInTurn();
            }
            isMeasuring = cores > 1 && !history.economizes() && tasks.size() > 0;
            if (isMeasuring) {
                share(shard);
                finishedTasks = tasks.finished();
                allocatedBytes -= workers.allocatedByThisThread();
            }
        }

        void afterSlice(Shard shard) {
            if (!isMeasuring) {
                return;
            }
            allocatedBytes += workers.allocatedByThisThread();
            long finished = shard.tasks().finished() - finishedTasks;
            if (finished > 0) {
                taskBytes = Math.max(allocatedBytes / finished, taskBytes - taskBytes / FORGETTING);
                allocatedBytes = 0;
            }
        }

        private void share(Shard shard) {
            TaskQueue tasks = shard.tasks();
            int idle = scheduler.idleWorkers();
            long loanBytes = taskBytes * tasks.tasksPerShare();
            if (idle == 0 || loanBytes == 0 || loanBytes > freeBytes.get() || workers.areWantedByOthers()) {
                return;
            }
            for (TaskLoan.Out loan : tasks.share(shard.index(), (int) Math.min(idle, freeBytes.get() / loanBytes))) {
                history.spareRoomUsed();
                var room = new Reservation(loanBytes);
                var _ = borrower.borrowLocally(loan, shard.environment(), sample.get(), room)
                        .whenComplete((_, _) -> room.release())
                        .thenAccept(back -> {
                            tasksRun.addAndGet(back.results().size());
                            runner.send(lender -> lender.takeBack(back));
                        });
            }
        }
    }
}
