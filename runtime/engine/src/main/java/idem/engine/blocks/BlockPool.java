package idem.engine.blocks;

import java.lang.ref.SoftReference;
import org.jspecify.annotations.Nullable;

/**
 * Spare arrays, for pages of {@link Blocks} and for scratch space. Each thread has a few of its own, so an array that is used again
 * is likely to be in that core's cache.
 *
 * <p>The rest are shared. Queues fill and drain in waves, and the thread that drains one is seldom the one that fills it next.
 * Whatever is not kept between two waves is allocated again, and lives just long enough to be promoted.
 */
public final class BlockPool {
    public static final int[] NONE = {};
    static final int LONGEST_ARRAY = Integer.MAX_VALUE - 8;

    private static final long HEAP_WORDS = Runtime.getRuntime().maxMemory() / Integer.BYTES;
    private static final long MOST_SHARED_WORDS = HEAP_WORDS / 8;
    private static final long MOST_OWN_WORDS =
            Math.min(HEAP_WORDS / 32 / Runtime.getRuntime().availableProcessors(), 2 << 20);

    private static final int LEAST_WORDS = 32;

    /** No longer array is kept. A large heap has room for the rounds of a merge with thousands of senders. */
    private static final int MOST_WORDS = Math.clamp(Long.highestOneBit(HEAP_WORDS / 128), 1 << 20, 1 << 24);

    private static final ThreadLocal<BlockPool> OF_THREAD = ThreadLocal.withInitial(BlockPool::new);

    /** They are held softly, so that nothing runs out of memory for their sake. The class's lock guards them. */
    private static SoftReference<@Nullable SpareArrays> shared = new SoftReference<>(null);

    private final SpareArrays own = new SpareArrays(MOST_OWN_WORDS);

    private BlockPool() {}

    public static BlockPool ofThisThread() {
        return OF_THREAD.get();
    }

    /** Leaves the shared arrays to the collector, for a caller that is about to weigh the heap. */
    public static synchronized void dropShared() {
        shared.clear();
    }

    /** Returns an array of at least so many words, and up to twice as many, which may hold anything. */
    public int[] take(int words) {
        return takeSnug(words > MOST_WORDS ? words : 2 * Integer.highestOneBit(Math.max(words, 2) - 1));
    }

    /** Does the same with at most a quarter more, for an array that may stay for long. It is less likely to find a spare one. */
    int[] takeSnug(int words) {
        if (words > MOST_WORDS) {
            return new int[(int) Math.min(5L * words / 4, LONGEST_ARRAY)];
        }
        int length = SpareArrays.lengthFor(Math.max(words, LEAST_WORDS));
        int[] array = own.poll(length);
        array = array.length > 0 ? array : takeShared(length);
        return array.length > 0 ? array : new int[length];
    }

    public void give(int[] array) {
        if (array.length < LEAST_WORDS
                || array.length > MOST_WORDS
                || array.length != SpareArrays.lengthFor(array.length)) {
            return;
        }
        own.add(array);
        while (own.isOverfull()) {
            share(own.evict());
        }
    }

    private static synchronized int[] takeShared(int length) {
        SpareArrays spares = shared.get();
        return spares == null ? NONE : spares.poll(length);
    }

    private static synchronized void share(int[] array) {
        SpareArrays spares = shared.get();
        if (spares == null) {
            spares = new SpareArrays(MOST_SHARED_WORDS);
            shared = new SoftReference<>(spares);
        }
        spares.add(array);
        while (spares.isOverfull()) {
            var _ = spares.evict();
        }
    }
}
