package idem.cluster.store;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Bounds the bytes that one process has asked for and not yet got. It belongs to the store's loop.
 *
 * <p>They wait in the network's queues, and the process's probes and votes wait behind them, whichever connection they take.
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

    private static final int FIRST_REPAIR_PIECE_BYTES = 16 << 10;

    /** A piece that holds a connection for much longer gets its sender suspected. */
    private static final long REPAIR_PIECE_NS = TimeUnit.SECONDS.toNanos(2);

    private final AsyncSemaphore room = new AsyncSemaphore(FIRST_BYTES);
    private final AsyncSemaphore roomForRepairs = new AsyncSemaphore(FIRST_BYTES);
    private final LongSupplier nanoClock;
    private int widthBytes = FIRST_BYTES;
    private int repairPieceBytes = FIRST_REPAIR_PIECE_BYTES;
    private long usualNs;
    private long arrivedNs;
    private final AtomicLong fetchedBytes = new AtomicLong();

    FetchWindow(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        arrivedNs = nanoClock.getAsLong();
    }

    /** Queues for room for a piece, behind those who came earlier. */
    AsyncSemaphore.Turn enter(int bytes) {
        forgetIfStale();
        return room.take(bytes);
    }

    /**
     * Admits only as many repairs as can all have a piece on its way. Fetches take turns piece by piece, so a crowd of them
     * would finish together, after every one's time had run out.
     */
    AsyncSemaphore.Turn beginRepair(int blobBytes) {
        return roomForRepairs.take(Math.min(blobBytes, BlobRequest.PIECE_BYTES));
    }

    /** Returns how much a repair may ask for at once. That begins small, since on a slow link a whole piece would never arrive. */
    int repairPieceBytes() {
        forgetIfStale();
        return repairPieceBytes;
    }

    /** Hears of any piece that has come, even if another holder was quicker with it. */
    void arrived(int bytes, long tookNs) {
        fetchedBytes.addAndGet(bytes);
        arrivedNs = nanoClock.getAsLong();
        usualNs += (Math.min(tookNs, SLOWEST_NS) - usualNs) / 2;
        resize(tookNs < QUICK_NS ? widthBytes + bytes : widthBytes - bytes);
        if (tookNs > REPAIR_PIECE_NS) {
            repairPieceBytes = Math.max(repairPieceBytes / 2, FIRST_REPAIR_PIECE_BYTES);
        } else if (tookNs < REPAIR_PIECE_NS / 2) {
            repairPieceBytes = Math.clamp(2L * bytes, repairPieceBytes, BlobRequest.PIECE_BYTES);
        }
    }

    /** Returns how long to wait for a holder before asking another too. On a slow link, that would only add to the queue. */
    long hedgeAfterNs() {
        forgetIfStale();
        return QUICK_NS + 2 * usualNs;
    }

    /** May be called from any thread. */
    long fetchedBytes() {
        return fetchedBytes.get();
    }

    private void forgetIfStale() {
        if (nanoClock.getAsLong() - arrivedNs > FORGET_AFTER_NS) {
            usualNs = 0;
            repairPieceBytes = FIRST_REPAIR_PIECE_BYTES;
            resize(FIRST_BYTES);
        }
    }

    private void resize(int bytes) {
        int next = Math.clamp(bytes, LEAST_BYTES, MOST_BYTES);
        int growth = next - widthBytes;
        widthBytes = next;
        room.add(growth);
        roomForRepairs.add(growth);
    }
}
