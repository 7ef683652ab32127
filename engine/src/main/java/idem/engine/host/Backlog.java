package idem.engine.host;

import idem.engine.protocol.Direction;
import java.util.concurrent.atomic.AtomicLong;

/** The memory that a run holds on one node until an epoch commits. It is thread-safe. */
final class Backlog {
    private final long limitBytes;
    private final AtomicLong heldBytes = new AtomicLong();
    private volatile boolean ended;

    Backlog(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    void see(Direction.Standing next) {
        ended = next.ended();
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
        return heldBytes() > limitBytes / 2;
    }

    /** Says whether objects must wait for a commit. */
    boolean isFull() {
        // No epoch commits after the end, and a shard restored then must still run to find what its objects await.
        return heldBytes() > limitBytes && !ended;
    }
}
