package idem.reference;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Knows when nothing moves. It counts the threads that are not waiting for another object. Whoever wakes an object
 * counts it first, while still counted itself, so the count reaches zero only at a true standstill.
 */
final class Motion {
    private static final long GAP_WITHOUT_ROOM_S = 60;

    /** Never shut down: unwinding a stuck object would run its {@code finally} blocks. It is collected with the run. */
    private final Executor threads = Executors.newThreadPerTaskExecutor(VirtualThreads.FACTORY);

    /** Starts at one, for the thread that sets the run up. */
    private final AtomicLong moving = new AtomicLong(1);

    private final Semaphore standstills = new Semaphore(0);
    private volatile @Nullable Throwable abortCause;
    private volatile String abortPlace = "";

    void start(Runnable work) {
        resume();
        threads.execute(work);
    }

    void resume() {
        moving.incrementAndGet();
    }

    void pause() {
        if (moving.decrementAndGet() == 0) {
            standstills.release();
        }
    }

    /** Allocates nothing, since the cause may be that memory ran out. */
    synchronized void abort(String place, Throwable cause) {
        if (abortCause == null) {
            abortPlace = place;
            abortCause = cause;
            standstills.release();
        }
    }

    boolean isAborted() {
        return abortCause != null;
    }

    /**
     * Waits, on the thread that set the run up, until nothing else moves or the run is aborted.
     *
     * @param relieve whether to make room for objects that have had no turn for a second
     */
    void awaitStandstill(boolean relieve) {
        pause();
        try {
            long before = 0;
            for (long gapS = 1; !standstills.tryAcquire(gapS, TimeUnit.SECONDS); ) {
                long now = relieve ? VirtualThreads.queueState() : 0;
                boolean starved = now != 0 && now == before;
                gapS = starved && !hasRoom() ? GAP_WITHOUT_ROOM_S : 1;
                if (starved && gapS == 1) {
                    VirtualThreads.doubleCarriers();
                }
                before = now;
            }
        } catch (InterruptedException e) {
            abort("the calling thread", e);
            Thread.currentThread().interrupt();
        }
        resume();
    }

    /** Work that is only slow looks the same as work that never ends, and twice as much of it at once must fit. */
    private static boolean hasRoom() {
        if (!isHeapUnderAQuarter()) {
            System.gc();
        }
        return isHeapUnderAQuarter();
    }

    private static boolean isHeapUnderAQuarter() {
        Runtime heap = Runtime.getRuntime();
        return heap.totalMemory() - heap.freeMemory() < heap.maxMemory() / 4;
    }

    void throwIfAborted() {
        Throwable cause = abortCause;
        if (cause != null) {
            throw new RunAbortedException(abortPlace, cause);
        }
    }
}
