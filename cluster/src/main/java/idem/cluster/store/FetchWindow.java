package idem.cluster.store;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the bytes that one process has asked for and not yet got. It is thread-safe.
 *
 * <p>They wait in the network's queues, and the process's heartbeats wait behind them, whichever connection they take.
 * So the window widens while pieces come quickly, and narrows to a single one while they don't.
 */
final class FetchWindow {
    private static final int LEAST_BYTES = BlobRequest.PIECE_BYTES;
    private static final int FIRST_BYTES = 2 * BlobRequest.PIECE_BYTES;
    private static final int MOST_BYTES = 16 * BlobRequest.PIECE_BYTES;
    private static final long QUICK_NS = TimeUnit.MILLISECONDS.toNanos(250);

    /** An answer that takes longer tells of a holder that was paused, and not of the network. */
    private static final long SLOWEST_NS = TimeUnit.SECONDS.toNanos(3);

    private static final long FORGET_AFTER_NS = 2 * SLOWEST_NS;

    private final Room room = new Room();
    private final Room roomForRepairs = new Room();
    private int widthBytes = FIRST_BYTES;
    private long usualNs;
    private long arrivedNs = System.nanoTime();
    private long fetchedBytes;

    private static final class Room extends Semaphore {
        private static final long serialVersionUID = 1;

        Room() {
            super(FIRST_BYTES, true);
        }

        void resizeBy(int bytes) {
            reducePermits(Math.max(0, -bytes));
            release(Math.max(0, bytes));
        }
    }

    /** Waits, behind those who came earlier, until there is room for a piece. */
    void enter(int bytes) throws InterruptedException {
        forgetIfStale();
        room.acquire(bytes);
    }

    void leave(int bytes) {
        room.release(bytes);
    }

    /**
     * Admits only as many repairs as can all have a piece on its way. Fetches take turns piece by piece, so a crowd of them
     * would finish together, after every one's time had run out.
     */
    boolean tryBeginRepair(int blobBytes, Duration patience) throws InterruptedException {
        return roomForRepairs.tryAcquire(
                Math.min(blobBytes, BlobRequest.PIECE_BYTES), patience.toNanos(), TimeUnit.NANOSECONDS);
    }

    void endRepair(int blobBytes) {
        roomForRepairs.release(Math.min(blobBytes, BlobRequest.PIECE_BYTES));
    }

    /** Hears of any piece that has come, even if another holder was quicker with it. */
    synchronized void arrived(int bytes, long tookNs) {
        fetchedBytes += bytes;
        arrivedNs = System.nanoTime();
        usualNs += (Math.min(tookNs, SLOWEST_NS) - usualNs) / 2;
        resize(tookNs < QUICK_NS ? widthBytes + bytes : widthBytes - bytes);
    }

    /** Returns how long to wait for a holder before asking another too. On a slow link, that would only add to the queue. */
    synchronized long hedgeAfterNs() {
        forgetIfStale();
        return QUICK_NS + 2 * usualNs;
    }

    synchronized long fetchedBytes() {
        return fetchedBytes;
    }

    private synchronized void forgetIfStale() {
        if (System.nanoTime() - arrivedNs > FORGET_AFTER_NS) {
            usualNs = 0;
            resize(FIRST_BYTES);
        }
    }

    private void resize(int bytes) {
        int next = Math.clamp(bytes, LEAST_BYTES, MOST_BYTES);
        room.resizeBy(next - widthBytes);
        roomForRepairs.resizeBy(next - widthBytes);
        widthBytes = next;
    }
}
