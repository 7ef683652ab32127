package idem.cluster.time;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Optional;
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

    public void step() {
        thread = Thread.currentThread();
        steps.incrementAndGet();
    }

    /**
     * Returns nothing if the thread has begun another step since the last look. Otherwise it returns how much of the {@code gap} between
     * the looks is that step's own doing: all of it, unless the thread has been computing, and then only the time for which it had a core.
     */
    public Optional<Duration> stall(Duration gap) {
        Thread watched = thread;
        if (watched == null) {
            return Optional.of(gap);
        }
        long begun = steps.get();
        long cpuNs = ManagementFactory.getThreadMXBean().getThreadCpuTime(watched.threadId());
        boolean hasStepped = begun != seenSteps;
        long usedNs = cpuNs - seenCpuNs;
        seenSteps = begun;
        seenCpuNs = cpuNs;

        if (hasStepped) {
            return Optional.empty();
        }
        boolean computes = usedNs > 0 && watched.getState() == Thread.State.RUNNABLE;
        return Optional.of(computes ? Duration.ofNanos(Math.min(usedNs, gap.toNanos())) : gap);
    }
}
