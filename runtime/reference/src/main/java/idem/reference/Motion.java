package idem.reference;

import java.util.Collection;
import java.util.Objects;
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
    final VirtualThreads threads;

    private final @Nullable Relief relief;

    /** Never shut down: unwinding a stuck object would run its {@code finally} blocks. It is collected with the run. */
    private final Executor executor;

    /** Starts at one, for the thread that sets the run up. */
    private final AtomicLong moving = new AtomicLong(1);

    private final Semaphore standstills = new Semaphore(0);
    private volatile @Nullable Throwable abortCause;
    private volatile String abortPlace = "";

    /** A lack of stack or heap that has stopped one object or task, but not the run. */
    private volatile @Nullable Throwable setback;

    private volatile String setbackPlace = "";

    private Runnable afterSetback = () -> {};

    /** A run that has {@code relief} is wanted only for some of its results. */
    Motion(@Nullable Relief relief) {
        this.relief = relief;
        threads = relief == null ? VirtualThreads.SHARED : relief.threads;
        executor = Executors.newThreadPerTaskExecutor(threads.factory);
    }

    /** Has {@code review} run each second once the run has had a setback, on the thread that set the run up. */
    void afterSetback(Runnable review) {
        afterSetback = review;
    }

    void start(Runnable work) {
        resume();
        executor.execute(work);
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

    /** Aborts the run, unless it can go on without whatever has failed, which must then {@link #pause}. Allocates nothing. */
    synchronized boolean goesOnDespite(String place, Throwable cause) {
        boolean lacksMemory = cause instanceof OutOfMemoryError;
        if (relief == null || !(lacksMemory || cause instanceof StackOverflowError)) {
            abort(place, cause);
            return false;
        }
        if (setback == null || (lacksMemory && !(setback instanceof OutOfMemoryError))) {
            setbackPlace = place;
            setback = cause;
        }
        if (lacksMemory) {
            relief.hearOfLackOfMemory();
        }
        return true;
    }

    /** Aborts the run for a setback that it can't go on without after all. */
    synchronized void abortFor(Stranded.Setback fatal) {
        setbackPlace = fatal.place();
        setback = fatal.cause();
        abort(fatal.place(), fatal.cause());
    }

    boolean isAborted() {
        return abortCause != null;
    }

    /** Waits, on the thread that set the run up, until nothing else moves or the run is aborted. */
    void awaitStandstill(Collection<Lane> fullLanes) {
        pause();
        try {
            if (relief == null) {
                standstills.acquire();
            } else {
                awaitWith(relief, fullLanes);
            }
        } catch (InterruptedException e) {
            abort("the calling thread", e);
            Thread.currentThread().interrupt();
        }
        resume();
    }

    private void awaitWith(Relief relief, Collection<Lane> fullLanes) throws InterruptedException {
        while (!standstills.tryAcquire(relief.tickMs, TimeUnit.MILLISECONDS)) {
            boolean goesOn = !relief.isBetterRepeated() && tick(relief, fullLanes);
            if (relief.hasRunOutOfGrace(goesOn)) {
                abort(setbackPlace, Objects.requireNonNull(setback));
                relief.awaitIdleThreads();
            }
        }
    }

    /** Returns false if there is no memory even for this. */
    private boolean tick(Relief relief, Collection<Lane> fullLanes) {
        if (!resumeUnlessStill()) {
            return true;
        }
        try {
            Throwable cause = setback;
            if (cause != null) {
                afterSetback.run();
                if (isAborted()) {
                    return true;
                }
                relief.tellOfSetback(setbackPlace, cause);
            }
            relief.tick(fullLanes);
            return true;
        } catch (OutOfMemoryError e) {
            var _ = goesOnDespite("the calling thread", e);
            return false;
        } finally {
            pause();
        }
    }

    /** Relief may wake an object, which must not happen once a standstill has been announced. */
    private boolean resumeUnlessStill() {
        for (long count; (count = moving.get()) > 0; ) {
            if (moving.compareAndSet(count, count + 1)) {
                return true;
            }
        }
        return false;
    }

    /** A setback comes first, since it may be the reason for whatever followed. */
    synchronized void throwIfAborted() {
        if (setback != null) {
            throw new RunAbortedException(setbackPlace, setback);
        }
        Throwable cause = abortCause;
        if (cause != null) {
            throw new RunAbortedException(abortPlace, cause);
        }
    }
}
