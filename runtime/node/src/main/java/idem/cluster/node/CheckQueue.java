package idem.cluster.node;

import idem.engine.plan.SecondCheck;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Does a leader's {@link SecondCheck}s one at a time, since each may need much memory. While it has none to do, it begins that of
 * code which a client has sent ahead of its plan. It is thread-safe.
 */
final class CheckQueue implements AutoCloseable {
    /** The client may have given up, or its input may have been refused. */
    private static final long PLAN_AWAITED_S = 60;

    private final boolean ownsProcess;
    private final Lock checking = new ReentrantLock();
    private final AtomicReference<@Nullable CheckProcess> begun = new AtomicReference<>();
    private final AtomicReference<@Nullable Process> spare = new AtomicReference<>();
    private boolean closed;

    /** A node that does not own its process checks in that process. */
    CheckQueue(boolean ownsProcess) {
        this.ownsProcess = ownsProcess;
    }

    /** Has a process ready for the next code that is sent ahead. It only saves time. */
    synchronized void prepare() {
        try {
            if (ownsProcess && !closed && spare.get() == null) {
                spare.set(CheckProcess.startSpare());
            }
        } catch (IOException _) {
            // The check starts its own, and says what is wrong if it can't.
        }
    }

    /** Begins a check in place of any that still awaits its plan, unless another is under way. It only saves time. */
    void begin(byte[] originals) throws IOException {
        if (ownsProcess && checking.tryLock()) {
            try {
                CheckProcess earlier = begun.get();
                if (earlier == null || !earlier.isOf(originals)) {
                    abandon(earlier);
                    Process ready = spare.getAndSet(null);
                    var next = new CheckProcess(
                            ready != null && ready.isAlive() ? ready : CheckProcess.start(), originals);
                    begun.set(next);
                    CompletableFuture.delayedExecutor(PLAN_AWAITED_S, TimeUnit.SECONDS)
                            .execute(() -> abandon(next));
                }
            } finally {
                checking.unlock();
            }
        }
    }

    /** Says why a plan must not run, if so. It blocks. */
    Optional<String> objectionTo(byte[] plan, byte[] originals) throws InterruptedException {
        checking.lock();
        try {
            return ownsProcess ? checkApart(plan, originals) : SecondCheck.objectionTo(plan, originals);
        } finally {
            checking.unlock();
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        Optional.ofNullable(spare.getAndSet(null)).ifPresent(Process::destroyForcibly);
        abandon(begun.get());
    }

    private Optional<String> checkApart(byte[] plan, byte[] originals) throws InterruptedException {
        CheckProcess early = begun.getAndSet(null);
        if (early != null) {
            try {
                if (early.isOf(originals)) {
                    return early.finish(plan);
                }
            } catch (IOException _) {
                // It was killed or stopped, which says nothing against the plan.
            } finally {
                early.abandon();
            }
        }
        return CheckProcess.objectionTo(plan, originals);
    }

    private void abandon(@Nullable CheckProcess unclaimed) {
        if (unclaimed != null && begun.compareAndSet(unclaimed, null)) {
            unclaimed.abandon();
        }
    }
}
