package idem.engine.scheduling;

import java.util.concurrent.locks.ReentrantLock;

/**
 * A lock that all of a node's workers take often and briefly. One that slept for it would take far longer to wake than the lock is
 * held, and sleepers are woken one at a time, so they would form a convoy. See {@code journal/a-node-of-many-cores.md}.
 */
public final class SpinningLock {
    /** Tens of microseconds, which is about what sleeping and being woken cost. */
    private static final int MOST_SPINS = Runtime.getRuntime().availableProcessors() > 1 ? 2048 : 0;

    private final ReentrantLock lock = new ReentrantLock();

    public void lock() {
        for (int spins = 0; spins < MOST_SPINS; spins++) {
            if (lock.tryLock()) {
                return;
            }
            Thread.onSpinWait();
        }
        lock.lock();
    }

    public void unlock() {
        lock.unlock();
    }
}
