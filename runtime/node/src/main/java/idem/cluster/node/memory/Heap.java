package idem.cluster.node.memory;

import com.sun.management.HotSpotDiagnosticMXBean;
import idem.engine.blocks.BlockPool;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Says how full the heap is: cheaply with its garbage, or exactly at the price of a collection.
 *
 * <p>It also keeps a softly held reserve. The collector frees that before any thread runs out of memory, which wakes
 * the guard, and leaves the node's other threads something to live on while the guard acts.
 */
public final class Heap {
    private static final double TIGHT = 0.33;
    /** About the size of the old generation. With more than that alive, every collection is a full one. */
    private static final double NEARLY_FULL = 0.75;

    private static final double OLD_NEARLY_FULL = 0.9;

    /** Shards of absent nodes may fill it this far. The rest is for their checkpoints, and keeps the node's replica from thrashing. */
    private static final double SHELTER_FULL = 0.62;

    private static final double OLD_SHELTER_FULL = 0.6;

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

    private final List<GarbageCollectorMXBean> youngCollectors = ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(collector -> oldPools.stream()
                    .noneMatch(pool -> List.of(collector.getMemoryPoolNames()).contains(pool.getName())))
            .toList();

    private final FullGcPolicy fullGcPolicy =
            new FullGcPolicy(SmallHeapMode.isCrowded(), isPreTouched() ? sumOfOld(MemoryUsage::getInit) : 0);

    private final LongSupplier nanoClock;
    private final PauseForecast forecast = new PauseForecast();
    private final ReferenceQueue<byte[][]> spent = new ReferenceQueue<>();
    private @Nullable SoftReference<byte[][]> reserve;
    private volatile long comingPauseMs;
    private long noticeGivenNs;
    private long weighedNs;
    private boolean tidyingDue;
    private boolean fullIsNear;
    private volatile boolean weighingWanted;
    private @Nullable YoungTotals young;

    private record YoungTotals(long count, long tookMs, long oldBytes) {}

    public Heap(LongSupplier nanoClock) {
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

    /** See {@link FullGcPolicy#observePassing}. */
    void observePassing(long bytes) {
        fullGcPolicy.observePassing(bytes);
    }

    public boolean expectsFullCollection() {
        return fullIsNear;
    }

    /**
     * Finds out how long the next collection may take. It may be a full one if {@link #tidy} wants that, or if two more young ones
     * could fill the old generation. The JVM lets that grow to its greatest size before it collects in full.
     */
    public void lookAhead() {
        long oldBytes = oldBytes();
        noteYoungCollections(oldBytes);
        long committedBytes = sumOfOld(MemoryUsage::getCommitted);
        long youngBytes = Runtime.getRuntime().totalMemory() - committedBytes;
        tidyingDue = isWeighingDue() || fullGcPolicy.isDue(usedBytes(), oldBytes);
        if (!fullIsNear) {
            noticeGivenNs = nanoClock.getAsLong();
        }
        fullIsNear = tidyingDue || oldBytes + 2 * youngBytes > sumOfOld(this::greatestSize);
        long pauseMs = fullIsNear ? forecast.pauseMs(oldBytes) : forecast.youngPauseMs(committedBytes - oldBytes);
        comingPauseMs = pauseMs >= NOTEWORTHY_PAUSE_MS ? PAUSE_MARGIN * pauseMs : 0;
    }

    private void noteYoungCollections(long oldBytes) {
        var now = new YoungTotals(
                youngCollectors.stream()
                        .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                        .sum(),
                youngCollectors.stream()
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum(),
                oldBytes);
        if (young != null && now.count > young.count) {
            long count = now.count - young.count;
            forecast.collectedYoung((oldBytes - young.oldBytes) / count, (now.tookMs - young.tookMs) / count);
        }
        young = now;
    }

    void tidy() {
        boolean judgesKnow = comingPauseMs == 0 || nanoClock.getAsLong() - noticeGivenNs > NOTICE_NS;
        if (judgesKnow && tidyingDue) {
            if (weighingWanted) {
                BlockPool.dropShared();
            }
            fullGcPolicy.done(liveBytes(), forecast.lastMs());
            weighingWanted = false;
            weighedNs = nanoClock.getAsLong();
        }
    }

    /** Returns {@link idem.cluster.protocol.Load#heapPercent}. If that is of interest, a {@link #tidy} will soon rid it of garbage. Any thread may call it. */
    int weigh(int percentOfInterest) {
        int percent = (int)
                (100 * Math.max(0, oldBytes() - IDLE_BYTES - reserveBytes() - HeapTripwire.RESERVE_BYTES) / maxBytes);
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

    /** Says whether it is worth collecting, to see if so many more bytes would fill it. The young generation is mostly garbage. */
    boolean seemsFullWith(long bytes) {
        return isFull(usedBytes() + bytes) && oldBytes() + bytes > OLD_SHELTER_FULL * maxBytes;
    }

    /** Says whether it is worth collecting, to see if it {@link #isFullForShelter}. */
    boolean seemsFullForShelter() {
        return isFullForShelter(usedBytes()) && oldExceeds(OLD_SHELTER_FULL);
    }

    boolean isFullForShelter(long liveBytes) {
        return liveBytes > SHELTER_FULL * maxBytes;
    }

    public static boolean isFull(long liveBytes) {
        return liveBytes > NEARLY_FULL * Runtime.getRuntime().maxMemory();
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

    public static long usedBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    private long oldBytes() {
        return sumOfOld(MemoryUsage::getUsed);
    }

    private long sumOfOld(ToLongFunction<MemoryUsage> measure) {
        return oldPools.stream()
                .map(MemoryPoolMXBean::getUsage)
                .mapToLong(measure)
                .sum();
    }

    private long greatestSize(MemoryUsage old) {
        return old.getMax() > 0 ? old.getMax() : maxBytes;
    }

    private boolean oldExceeds(double share) {
        for (MemoryPoolMXBean pool : oldPools) {
            MemoryUsage old = pool.getUsage();
            if (old.getUsed() > share * greatestSize(old)) {
                return true;
            }
        }
        return false;
    }
}
