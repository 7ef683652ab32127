package idem.cluster.node.memory;

import com.sun.management.ThreadMXBean;
import idem.cluster.node.threads.RunWorkers;
import idem.engine.errors.Errors;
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

    /** By then the node is suspected, and the run is filling the next one. */
    private static final long HOPELESS_MS = 5000;

    private final ThrashingDetector thrashing;
    private @Nullable Thread thread;
    private volatile RunWorkers[] runs = {};
    private volatile byte @Nullable [][] reserve;
    private volatile Runnable lastResort = () -> {};
    private long allocatedBytesThen;
    private volatile long excusedBytes;
    private volatile boolean guardHasCollected;

    HeapTripwire(LongSupplier nanoClock) {
        thrashing = new ThrashingDetector(nanoClock);
        // Linking a call allocates, so this is made once now.
        var _ = isFullOfLiveData();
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

    /** Notes how much a commit would free. */
    void excuseBytes(long bytes) {
        excusedBytes = bytes;
    }

    /** Hears of a collection that was asked for, and so is no sign of thrashing. */
    void excuseCollection() {
        guardHasCollected = true;
    }

    private void run() {
        while (ThrashingDetector.pause(POLL)) {
            try {
                check();
            } catch (OutOfMemoryError _) {
                // Logging it would need memory too, and the next check follows at once.
            } catch (RuntimeException | Error e) {
                Errors.report("the tripwire of the heap", e);
            }
        }
    }

    private void check() {
        long allocatedBytes = THREADS.getTotalThreadAllocatedBytes();
        boolean isStuck = !guardHasCollected && allocatedBytes - allocatedBytesThen < RESERVE_BYTES;
        guardHasCollected = false;
        if (!thrashing.tick(isStuck)) {
            allocatedBytesThen = allocatedBytes;
        } else if (reserve != null && thrashing.hasCollectedInFull(0) && isFullOfLiveData()) {
            RunWorkers culprit = loneRunOnTheCores();
            // The guard may have stopped a run while this thread waited for the figure.
            if (culprit != null && reserve != null) {
                culprit.starve();
            }
            disarm();
            thrashing.beginWindow();
        } else if (thrashing.hasCollectedInFull(HOPELESS_MS) && isFullOfLiveData()) {
            lastResort.run();
        }
    }

    /**
     * Call it only after full collections. Asking the JVM means waiting for a lock, behind every thread that wants another. The
     * heap may recover meanwhile, so all that was allocated since they began is taken for garbage.
     */
    private boolean isFullOfLiveData() {
        long blamelessBytes = heldBytes() + excusedBytes;
        long usedBytes = Heap.usedBytes();
        long newBytes = THREADS.getTotalThreadAllocatedBytes() - allocatedBytesThen;
        return Heap.isFull(usedBytes - newBytes - blamelessBytes);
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
