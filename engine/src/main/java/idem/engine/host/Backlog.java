package idem.engine.host;

import idem.engine.ports.Threads;
import idem.engine.run.Direction;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that a run holds on one node until an epoch commits. It is thread-safe.
 *
 * <p>A run that is huddled on one node could also outgrow it, where the cluster has room to spare. Only a checkpoint shows
 * that, so there all that it has allocated since the last commit counts too.
 */
final class Backlog {
    /** What is allocated may stay, and then be copied for the checkpoint. */
    private static final int ALLOCATION_WEIGHT = 2;

    private final long limitBytes;
    private final Threads workers;
    private final AtomicLong heldBytes = new AtomicLong();
    private volatile Direction.Standing standing = Direction.Standing.UNKNOWN;
    private volatile long allocatedAtCommitBytes;

    Backlog(long limitBytes, Threads workers) {
        this.limitBytes = limitBytes;
        this.workers = workers;
    }

    /** Only one thread may call it. */
    void see(Direction.Standing next) {
        if (next.huddled() && (!standing.huddled() || next.committed() > standing.committed())) {
            allocatedAtCommitBytes = workers.allocatedBytes();
        }
        standing = next;
    }

    /** Returns what is held after the change. */
    long add(long bytes) {
        return heldBytes.addAndGet(bytes);
    }

    long heldBytes() {
        return heldBytes.get();
    }

    /** Says whether an epoch should commit soon. */
    boolean isHalfFull() {
        return bytes() > limitBytes / 2;
    }

    /** Says whether objects must wait for a commit. */
    boolean isFull() {
        // No epoch commits after the end, and a shard restored then must still run to find what its objects await.
        return bytes() > limitBytes && !standing.ended();
    }

    private long bytes() {
        long allocated = standing.huddled() ? workers.allocatedBytes() - allocatedAtCommitBytes : 0;
        return heldBytes.get() + ALLOCATION_WEIGHT * allocated;
    }
}
