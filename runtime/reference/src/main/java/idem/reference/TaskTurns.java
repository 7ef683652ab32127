package idem.reference;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Lets a run's tasks go side by side until one runs out of memory. That one is then repeated alone, and all later ones take turns. */
final class TaskTurns {
    private static final int ALL = Integer.MAX_VALUE;
    private static final long PATIENCE_S = 10;

    private final Semaphore places = new Semaphore(ALL);
    private final AtomicLong begun = new AtomicLong();
    private final boolean mayBeEndless;
    private volatile boolean goInTurn;

    /** Where tasks {@code mayBeEndless}, none waits for its turn once no other has got one for a while. */
    TaskTurns(boolean mayBeEndless) {
        this.mayBeEndless = mayBeEndless;
    }

    /** Runs a task, which must have no effects that a repeat would double. */
    <T> T run(Supplier<T> task) throws InterruptedException {
        if (!goInTurn && places.tryAcquire()) {
            long number = begun.incrementAndGet();
            boolean beganAlone = places.availablePermits() == ALL - 1;
            try {
                return task.get();
            } catch (OutOfMemoryError e) {
                if (beganAlone && begun.get() == number) {
                    throw e;
                }
                goInTurn = true;
            } finally {
                places.release();
            }
        }
        boolean hasTurn = awaitTurn();
        try {
            return task.get();
        } finally {
            places.release(hasTurn ? ALL : 0);
        }
    }

    private boolean awaitTurn() throws InterruptedException {
        for (long seen = begun.get(); !places.tryAcquire(ALL, PATIENCE_S, TimeUnit.SECONDS); seen = begun.get()) {
            if (mayBeEndless && begun.get() == seen) {
                goInTurn = false;
                return false;
            }
        }
        begun.incrementAndGet();
        return true;
    }
}
