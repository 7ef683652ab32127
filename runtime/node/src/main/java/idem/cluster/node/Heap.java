package idem.cluster.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Says how full the heap is: cheaply with its garbage, or exactly at the price of a collection.
 *
 * <p>It also keeps a softly held reserve. The collector frees that before any thread runs out of memory, which wakes
 * the guard, and leaves the node's other threads something to live on while the guard acts.
 */
final class Heap {
    private static final double TIGHT = 0.33;
    /** About the size of the old generation. With more than that alive, every collection is a full one. */
    private static final double NEARLY_FULL = 0.75;

    private static final double OLD_NEARLY_FULL = 0.9;

    /** A node's judges wait over twice as long as this in any case. */
    private static final long NOTEWORTHY_PAUSE_MS = 400;
    /** The time that it takes to tell them of a longer one. */
    private static final long NOTICE_NS = TimeUnit.MILLISECONDS.toNanos(350);

    /** On a busy machine, the same collection may take this many times as long. */
    private static final int PAUSE_MARGIN = 2;

    /** About what a node holds without any run. */
    private static final long IDLE_BYTES = 24 << 20;

    /** Collections for the sake of the queue take at most one part in so many of the time. */
    private static final int RESTS_PER_WEIGHING = 30;

    private static final long LEAST_REST_MS = 1000;

    private static final int RESERVE_CHUNK_BYTES = 256 << 10;
    private static final long MOST_RESERVE_BYTES = 32 << 20;

    private final long maxBytes = Runtime.getRuntime().maxMemory();
    /** Collectors support a usage threshold only on the pool that holds long-lived objects. */
    private final List<MemoryPoolMXBean> oldPools = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
            .toList();

    private final FullGcPolicy fullGcPolicy = new FullGcPolicy(
            SmallHeapMode.isCrowded(),
            isPreTouched()
                    ? oldPools.stream()
                            .mapToLong(pool -> pool.getUsage().getInit())
                            .sum()
                    : 0);

    private final LongSupplier nanoClock;
    private final PauseForecast forecast = new PauseForecast();
    private final ReferenceQueue<byte[][]> spent = new ReferenceQueue<>();
    private @Nullable SoftReference<byte[][]> reserve;
    private volatile long comingPauseMs;
    private long noticeGivenNs;
    private long weighedNs;
    private boolean weighing;
    private volatile boolean weighingWanted;

    Heap(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        weighedNs = nanoClock.getAsLong();
    }

    long maxBytes() {
        return maxBytes;
    }

    /** Waits for at most {@code millis}, and returns early if the reserve is spent. */
    void watch(long millis) throws InterruptedException {
        // Reading the reference keeps the collector from freeing it merely for being idle.
        if ((reserve == null || reserve.get() == null) && !seemsFull()) {
            int chunks = (int) (reserveBytes() / RESERVE_CHUNK_BYTES);
            reserve = new SoftReference<>(new byte[chunks][RESERVE_CHUNK_BYTES], spent);
        }
        spent.remove(millis);
    }

    /** Ends the current wait in {@link #watch}, or else the next. Any thread may call it. */
    void stopWaiting() {
        var _ = new SoftReference<>(new byte[0][], spent).enqueue();
    }

    /** Returns what {@link #lookAhead} last found. Any thread may call it. */
    long comingPauseMs() {
        return comingPauseMs;
    }

    /** Finds out whether two more young collections could bring on a long full one, be it the JVM's or {@link #tidy}'s. */
    void lookAhead() {
        weighing = isWeighingDue();
        long oldBytes = oldBytes();
        long roomBytes = oldPools.stream()
                .mapToLong(pool -> pool.getUsage().getCommitted())
                .sum();
        long soonBytes = oldBytes + 2 * (Runtime.getRuntime().totalMemory() - roomBytes);
        boolean near = soonBytes > roomBytes || fullGcPolicy.isDue(soonBytes, soonBytes) || weighing;
        long pauseMs = forecast.pauseMs(oldBytes);
        if (comingPauseMs == 0) {
            noticeGivenNs = nanoClock.getAsLong();
        }
        comingPauseMs = near && pauseMs >= NOTEWORTHY_PAUSE_MS ? PAUSE_MARGIN * pauseMs : 0;
    }

    void tidy() {
        boolean judgesKnow = comingPauseMs == 0 || nanoClock.getAsLong() - noticeGivenNs > NOTICE_NS;
        if (judgesKnow && (fullGcPolicy.isDue(usedBytes(), oldBytes()) || weighing)) {
            fullGcPolicy.done(liveBytes(), forecast.lastMs());
            weighingWanted = false;
            weighedNs = nanoClock.getAsLong();
        }
    }

    /** Returns {@link idem.cluster.protocol.Load#heapPercent}. If that is of interest, a {@link #tidy} will soon rid it of garbage. Any thread may call it. */
    int weigh(int percentOfInterest) {
        int percent = (int) (100 * Math.max(0, oldBytes() - IDLE_BYTES - reserveBytes()) / maxBytes);
        weighingWanted = percent > percentOfInterest;
        return percent;
    }

    private boolean isWeighingDue() {
        long restMs = Math.max(LEAST_REST_MS, RESTS_PER_WEIGHING * forecast.lastMs());
        return weighingWanted && nanoClock.getAsLong() - weighedNs > TimeUnit.MILLISECONDS.toNanos(restMs);
    }

    private long reserveBytes() {
        return Math.min(maxBytes / 32, MOST_RESERVE_BYTES);
    }

    /** Says whether one large task could fill what is left. */
    boolean isTight() {
        return oldExceeds(TIGHT);
    }

    /** Young garbage can fill the heap of a healthy run between two collections, but not its old generation. */
    boolean seemsFull() {
        return usedBytes() > NEARLY_FULL * maxBytes && oldExceeds(OLD_NEARLY_FULL);
    }

    boolean isFull(long liveBytes) {
        return liveBytes > NEARLY_FULL * maxBytes;
    }

    /** Collects everything, and returns what is left. */
    synchronized long liveBytes() {
        long startNs = nanoClock.getAsLong();
        System.gc();
        long liveBytes = usedBytes();
        forecast.collected(liveBytes, TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong() - startNs));
        return liveBytes;
    }

    private static boolean isPreTouched() {
        return Boolean.parseBoolean(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("AlwaysPreTouch")
                .getValue());
    }

    private static long usedBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    private long oldBytes() {
        return oldPools.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
    }

    private boolean oldExceeds(double share) {
        for (MemoryPoolMXBean pool : oldPools) {
            MemoryUsage old = pool.getUsage();
            if (old.getUsed() > share * (old.getMax() > 0 ? old.getMax() : maxBytes)) {
                return true;
            }
        }
        return false;
    }
}
