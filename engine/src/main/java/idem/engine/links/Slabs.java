package idem.engine.links;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A host's spare arrays for logs. A batch is kept for a few seconds, which is the worst lifetime for a generational
 * collector: long enough to be copied and promoted, and then dead. A slab is promoted once, and used again and again.
 * It is thread-safe.
 */
public final class Slabs {
    static final int BYTES = 32 << 10;

    private final ArrayDeque<byte[]> spare = new ArrayDeque<>();
    private int fewestSpare;

    /** Leaves to the collector half of the slabs that nobody has needed since the last call. */
    public synchronized void dropIdle() {
        for (int left = Math.ceilDiv(fewestSpare, 2); left > 0; left--) {
            spare.removeLast();
        }
        fewestSpare = spare.size();
    }

    byte[] take() {
        byte[] slab = poll();
        return slab == null ? new byte[BYTES] : slab;
    }

    synchronized void give(byte[] slab) {
        spare.addLast(slab);
    }

    private synchronized byte @Nullable [] poll() {
        byte[] slab = spare.pollFirst();
        fewestSpare = Math.min(fewestSpare, spare.size());
        return slab;
    }
}
