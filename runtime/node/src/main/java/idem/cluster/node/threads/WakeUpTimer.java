package idem.cluster.node.threads;

import java.io.FileInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Measures the CPU time that this machine takes to wake a thread, and to make a few system calls with cold caches. Most of a node's work
 * in a large cluster is of that kind, and some virtual machines take twice as long for it as others that compute as fast.
 */
public final class WakeUpTimer implements AutoCloseable {
    private static final Duration SLEEP = Duration.ofMillis(100);

    /** The mean is over about the last ten seconds. */
    private static final int MEMORY = 100;

    /** A wake-up that meets a collection, or loads a class, counts for no more than so many usual ones. */
    private static final int MOST_USUAL = 3;

    private @Nullable Thread thread;
    private boolean closed;
    private volatile long meanNs;

    /** The first call begins the measuring, and gives 0, as do those of the next second. */
    public synchronized long meanNs() {
        if (thread == null && !closed) {
            thread = Thread.ofPlatform().name("wake-up-timer").daemon().start(this::measure);
        }
        return meanNs;
    }

    @Override
    public synchronized void close() {
        closed = true;
        if (thread != null) {
            thread.interrupt();
        }
    }

    private void measure() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long mean = Long.MAX_VALUE;
        try {
            for (long wakeUps = 0; ; wakeUps++) {
                long beforeNs = threads.getCurrentThreadCpuTime();
                Thread.sleep(SLEEP);
                try (var file = new FileInputStream("/proc/uptime")) {
                    var _ = file.read();
                }
                long tookNs = threads.getCurrentThreadCpuTime() - beforeNs;
                if (wakeUps < MEMORY / 10) {
                    mean = Math.min(mean, tookNs);
                } else {
                    mean += (Math.min(tookNs, MOST_USUAL * mean) - mean) / Math.min(wakeUps, MEMORY);
                    meanNs = mean;
                }
            }
        } catch (InterruptedException | IOException | OutOfMemoryError _) {
            meanNs = 0;
        }
    }
}
