package idem.cluster.node.memory;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Tells when the heap has stayed full, and the process has done little but collect, for longer than the {@link
 * MemoryGuard} needs. The JVM goes on like that for as long as each collection frees a few bytes. Once it has been made,
 * this allocates nothing.
 */
public final class ThrashingDetector {
    private static final double FULL = 0.6;
    private static final double COLLECTING = 0.8;
    private static final long WINDOW_MS = 15_000;

    /** One collection of a large heap can last a whole window. */
    private static final int LEAST_COLLECTIONS = 5;

    private static final Set<String> FULL_COLLECTORS = Set.of("MarkSweepCompact", "PS MarkSweep", "G1 Old Generation");

    /** A concurrent collector also reports its cycles, during which the program runs. */
    private final GarbageCollectorMXBean[] pauses = ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(collector -> !collector.getName().endsWith("Cycles"))
            .toArray(GarbageCollectorMXBean[]::new);

    /** These leave no garbage behind in the old generation. */
    private final GarbageCollectorMXBean[] fullCollectors = ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(collector -> FULL_COLLECTORS.contains(collector.getName()))
            .toArray(GarbageCollectorMXBean[]::new);

    private final LongSupplier nanoClock;
    private long sinceNs;
    private long collectionsThen;
    private long fullCollectionsThen;
    private long pausedMsThen;

    public ThrashingDetector(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        beginWindow();
        // Linking a call allocates, so each is made once now.
        var _ = tick() || hasLasted() || hasCollectedInFull(0);
    }

    /** Waits for about so long, and says whether the thread may go on. {@link Thread#sleep} would allocate. */
    public static boolean pause(Duration time) {
        LockSupport.parkNanos(time.toNanos());
        return !Thread.currentThread().isInterrupted();
    }

    /** Says whether the process is thrashing just now. */
    public boolean tick() {
        return tick(isFull());
    }

    /** Does the same, for a caller that has its own sign of a full heap. */
    boolean tick(boolean isFull) {
        boolean thrashes = isFull && pausedMs() - pausedMsThen > COLLECTING * elapsedMs();
        if (!thrashes) {
            beginWindow();
        }
        return thrashes;
    }

    /** Says whether it has done so for too long. */
    public boolean hasLasted() {
        return elapsedMs() >= WINDOW_MS && collections(pauses) - collectionsThen >= LEAST_COLLECTIONS;
    }

    /** Says whether it has done so for {@code leastMs}, with more full collections than any one allocation needs. */
    boolean hasCollectedInFull(long leastMs) {
        return elapsedMs() >= leastMs && collections(fullCollectors) - fullCollectionsThen >= LEAST_COLLECTIONS;
    }

    private long elapsedMs() {
        return TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong() - sinceNs);
    }

    private static boolean isFull() {
        Runtime runtime = Runtime.getRuntime();
        return runtime.totalMemory() - runtime.freeMemory() >= FULL * runtime.maxMemory();
    }

    void beginWindow() {
        sinceNs = nanoClock.getAsLong();
        collectionsThen = collections(pauses);
        fullCollectionsThen = collections(fullCollectors);
        pausedMsThen = pausedMs();
    }

    private static long collections(GarbageCollectorMXBean[] collectors) {
        long count = 0;
        for (GarbageCollectorMXBean collector : collectors) {
            count += collector.getCollectionCount();
        }
        return count;
    }

    private long pausedMs() {
        long millis = 0;
        for (GarbageCollectorMXBean collector : pauses) {
            millis += collector.getCollectionTime();
        }
        return millis;
    }
}
