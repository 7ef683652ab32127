package idem.cluster.node.subprocess;

import idem.engine.plan.SecondCheck;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Does a leader's {@link SecondCheck}s one at a time, since each may need much memory. While it has none to do, it begins that of
 * code which a client has sent ahead of its plan. It is thread-safe.
 */
public final class CheckQueue implements AutoCloseable {
    /** The client may have given up, or its input may have been refused. */
    private static final long PLAN_AWAITED_S = 60;

    private static final int MOST_TRIES = 3;

    private final boolean ownsProcess;
    private final Starter starter;

    /** Is held by whoever uses the process. */
    private final Lock checking = new ReentrantLock();

    private long begunChecks;
    private @Nullable CheckProcess process;
    private boolean closed;

    /** Starts a process for the checks. */
    public interface Starter {
        Process start() throws IOException;
    }

    /** A node that does not own its process checks in that process. */
    public CheckQueue(boolean ownsProcess) {
        this(ownsProcess, CheckProcess::start);
    }

    public CheckQueue(boolean ownsProcess, Starter starter) {
        this.ownsProcess = ownsProcess;
        this.starter = starter;
    }

    /** Has a process ready for the first check. It only saves time. */
    public void prepare() {
        try {
            if (ownsProcess) {
                var _ = liveProcess(CheckProcess::startSpare);
            }
        } catch (IOException _) {
            // The check starts its own, and says what is wrong if it can't.
        }
    }

    /** Begins a check in place of any that still awaits its plan, unless another is under way. It only saves time. */
    public void begin(byte[] originals) throws IOException {
        if (ownsProcess && checking.tryLock()) {
            try {
                CheckProcess live = liveProcess(starter);
                if (!live.isBehind()) {
                    live.begin(originals);
                    long check = ++begunChecks;
                    CompletableFuture.delayedExecutor(PLAN_AWAITED_S, TimeUnit.SECONDS)
                            .execute(() -> dropIfLatest(check, live));
                }
            } finally {
                checking.unlock();
            }
        }
    }

    /** Says why a plan must not run, if so. It blocks. */
    public Optional<String> objectionTo(byte[] plan, byte[] originals) {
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
        endProcess();
    }

    /** A process that has ended or been stopped says nothing against the plan, so a new one is tried. */
    private Optional<String> checkApart(byte[] plan, byte[] originals) {
        // The first may be one that was about to end anyway, and does not count.
        for (int tries = 0; ; tries++) {
            try {
                return liveProcess(starter).objectionTo(plan, originals);
            } catch (IOException e) {
                endProcess();
                if (tries == MOST_TRIES) {
                    return Optional.of("the leader could not run a process for it (" + e.getMessage()
                            + "); see that its machine has memory to spare, and submit again");
                }
            } catch (RuntimeException | Error e) {
                // Its verdict is unread, and would be taken for that of the next check.
                endProcess();
                throw e;
            }
        }
    }

    private void dropIfLatest(long check, CheckProcess begunBy) {
        if (checking.tryLock()) {
            try {
                if (check == begunChecks) {
                    begunBy.dropBegun();
                }
            } finally {
                checking.unlock();
            }
        }
    }

    private synchronized CheckProcess liveProcess(Starter ifNone) throws IOException {
        if (closed) {
            throw new CancellationException("the node is stopping");
        }
        if (process == null || !process.isAlive()) {
            process = new CheckProcess(ifNone.start());
        }
        return process;
    }

    private synchronized void endProcess() {
        if (process != null) {
            process.end();
            process = null;
        }
    }
}
