package idem.cluster.time;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Tells a thread that is stuck from one that has much to do, or little of a core. The thread reports each step that it begins, and one
 * other may watch it.
 */
public final class ThreadProgress {
    private final AtomicLong steps = new AtomicLong();
    private volatile @Nullable Thread thread;
    private long seenSteps;
    private long seenCpuNs;
    private long computedNs;
    private long stoodNs;

    public void step() {
        thread = Thread.currentThread();
        steps.incrementAndGet();
    }

    /**
     * Returns for how long the thread has computed in its present step, or has not computed at all, whichever is longer.
     *
     * @param gap the time since the last look
     */
    public Duration stall(Duration gap) {
        Thread watched = thread;
        long begun = steps.get();
        long cpuNs = watched == null ? 0 : ManagementFactory.getThreadMXBean().getThreadCpuTime(watched.threadId());
        boolean computes = watched != null && cpuNs > seenCpuNs && watched.getState() == Thread.State.RUNNABLE;
        boolean hasStepped = begun != seenSteps;

        computedNs = hasStepped ? 0 : computedNs + Math.clamp(cpuNs - seenCpuNs, 0, gap.toNanos());
        stoodNs = hasStepped || computes ? 0 : stoodNs + gap.toNanos();
        seenSteps = begun;
        seenCpuNs = cpuNs;
        return Duration.ofNanos(Math.max(computedNs, stoodNs));
    }
}
