package idem.cluster.node;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.SoftReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says whether the heap is nearly full of live data, without forcing a collection unless it seems to be.
 *
 * <p>It also keeps a softly held reserve. The collector frees that before any thread runs out of memory, which wakes
 * the guard, and leaves the node's other threads something to live on while the guard acts.
 */
final class Heap {
    private static final double NEARLY_FULL = 0.85;
    private static final int RESERVE_CHUNK_BYTES = 256 << 10;
    private static final long MOST_RESERVE_BYTES = 32 << 20;

    private final long maxBytes = Runtime.getRuntime().maxMemory();
    private final List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();
    private final ReferenceQueue<byte[][]> spent = new ReferenceQueue<>();
    private @Nullable SoftReference<byte[][]> reserve;
    private long collectionsSeen;

    long maxBytes() {
        return maxBytes;
    }

    /** Waits for at most {@code millis}, and says whether the heap is nearly full. */
    boolean watch(long millis) throws InterruptedException {
        if (reserve == null) {
            int chunks = (int) (Math.min(maxBytes / 32, MOST_RESERVE_BYTES) / RESERVE_CHUNK_BYTES);
            reserve = new SoftReference<>(new byte[chunks][RESERVE_CHUNK_BYTES], spent);
        }
        spent.remove(millis);
        // Reading the reference keeps the collector from freeing it merely for being idle.
        if (reserve.get() == null) {
            reserve = null;
        } else if (collections() == collectionsSeen) {
            return false;
        }
        collectionsSeen = collections();
        return usedBytes() > NEARLY_FULL * maxBytes && isOldFull() && liveBytes() > NEARLY_FULL * maxBytes;
    }

    /** Collects everything, and returns what is left. */
    long liveBytes() {
        System.gc();
        collectionsSeen = collections();
        return usedBytes();
    }

    long usedBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    void dropReserve() {
        reserve = null;
    }

    /** Young garbage can fill the heap of a healthy run between two collections, but not its old generation. */
    private boolean isOldFull() {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
                .map(MemoryPoolMXBean::getUsage)
                .anyMatch(old -> old.getUsed() > NEARLY_FULL * (old.getMax() > 0 ? old.getMax() : maxBytes));
    }

    private long collections() {
        long count = 0;
        for (GarbageCollectorMXBean collector : collectors) {
            count += collector.getCollectionCount();
        }
        return count;
    }
}
