package idem.cluster.node;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collection;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Stops a run that has filled the heap too quickly for the {@link MemoryGuard}. Each allocation then costs a whole collection, and
 * yet none fails, so the guard would need minutes for its verdict. This thread allocates nothing. It has the run's shards
 * unwind, and frees a reserve on which the guard can do the rest.
 */
final class HeapTripwire {
    /** Unlike the {@link Heap}'s own reserve, this is freed only once the run can't take it. */
    static final long RESERVE_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 64, 16 << 20);

    private static final int CHUNK_BYTES = 64 << 10;
    private static final Duration POLL = Duration.ofMillis(200);
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final int LEAST_COLLECTIONS = 2;

    /** By then the node is suspected, and the run is filling the next one. */
    private static final long HOPELESS_MS = 5000;

    private static final int HOPELESS_COLLECTIONS = 6;

    private final ThrashingDetector thrashing;
    private @Nullable Thread thread;
    private volatile RunWorkers[] runs = {};
    private volatile byte @Nullable [][] reserve;
    private volatile Runnable lastResort = () -> {};
    private long allocatedBytesThen;

    /** How much of all that was ever allocated is known to be freed, or excused. */
    private volatile long goneBytes;

    private volatile boolean guardHasCollected;

    HeapTripwire(LongSupplier nanoClock) {
        thrashing = new ThrashingDetector(nanoClock);
        // Linking a call allocates, so this is made once now.
        var _ = mayBeFull(0);
    }

    /** Has {@code action}, which must allocate nothing, run if the heap stays stuck all the same. */
    void whenHopeless(Runnable action) {
        lastResort = action;
    }

    /** The guard calls this and {@link #stop} under its lock. */
    void start() {
        thread = Thread.ofPlatform().name("heap-tripwire").daemon().start(this::run);
    }

    void stop() {
        if (thread != null) {
            thread.interrupt();
        }
        disarm();
        runs = new RunWorkers[0];
    }

    /** Call it while the heap has room. */
    void arm(Collection<RunWorkers> all) {
        runs = all.toArray(RunWorkers[]::new);
        if (reserve == null) {
            reserve = new byte[(int) (RESERVE_BYTES / CHUNK_BYTES)][CHUNK_BYTES];
        }
    }

    /** Call it when a run has been stopped, so that no other is blamed for its remains. */
    void disarm() {
        reserve = null;
    }

    long heldBytes() {
        return reserve == null ? 0 : RESERVE_BYTES;
    }

    /** Notes how full the heap is now, apart from the {@code excusedBytes}, which a commit would free. */
    void measure(long excusedBytes) {
        long blamedBytes = Heap.usedBytes() - heldBytes() - excusedBytes;
        goneBytes = THREADS.getTotalThreadAllocatedBytes() - blamedBytes;
    }

    /** Hears of a collection that was asked for, and so is no sign of thrashing. */
    void excuseCollection() {
        guardHasCollected = true;
    }

    private void run() {
        while (ThrashingDetector.pause(POLL)) {
            check();
        }
    }

    private void check() {
        long allocatedBytes = THREADS.getTotalThreadAllocatedBytes();
        boolean isStuck = !guardHasCollected && allocatedBytes - allocatedBytesThen < RESERVE_BYTES;
        guardHasCollected = false;
        if (!thrashing.tick(isStuck)) {
            allocatedBytesThen = allocatedBytes;
        } else if (thrashing.hasLasted(0, LEAST_COLLECTIONS) && mayBeFull(allocatedBytes) && reserve != null) {
            RunWorkers culprit = loneRunOnTheCores();
            if (culprit != null) {
                culprit.starve();
            }
            disarm();
        } else if (thrashing.hasLasted(HOPELESS_MS, HOPELESS_COLLECTIONS) && mayBeFull(allocatedBytes)) {
            lastResort.run();
        }
    }

    /** Asking the JVM would mean waiting for a lock, behind every thread that wants a collection. */
    private boolean mayBeFull(long allocatedBytes) {
        return Heap.isFull(allocatedBytes - goneBytes);
    }

    /** Runs take turns on a tight heap, so this is the one whose allocation would have failed. */
    private @Nullable RunWorkers loneRunOnTheCores() {
        RunWorkers found = null;
        for (RunWorkers run : runs) {
            if (!run.isResting()) {
                if (found != null) {
                    return null;
                }
                found = run;
            }
        }
        return found;
    }
}
