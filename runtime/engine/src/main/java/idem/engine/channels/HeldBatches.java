package idem.engine.channels;

import java.util.ArrayDeque;

/**
 * Bounds the memory of the batches that a shard's queues are reading in place. Credit can't, since one small segment that
 * waits would keep a whole batch alive. So past a budget the oldest segments are copied out.
 */
final class HeldBatches {
    private final long budgetBytes;
    private final ArrayDeque<Hold> holds = new ArrayDeque<>();
    private long heldBytes;
    private int unchargedBytes;

    private record Hold(Piece piece, int chargedBytes) {}

    HeldBatches(long budgetBytes) {
        this.budgetBytes = budgetBytes;
    }

    /** Hears that the next pieces will be from a batch of this size. */
    void nextBatch(int bytes) {
        unchargedBytes = bytes;
        while (!holds.isEmpty()
                && (heldBytes > budgetBytes || holds.getFirst().piece.packed() == null)) {
            releaseOldest();
        }
    }

    void add(Piece piece) {
        holds.addLast(new Hold(piece, unchargedBytes));
        heldBytes += unchargedBytes;
        unchargedBytes = 0;
    }

    /** Gives every batch back. Senders reuse the pages of their logs once a checkpoint of this shard covers them. */
    void releaseAll() {
        while (!holds.isEmpty()) {
            releaseOldest();
        }
    }

    private void releaseOldest() {
        Hold oldest = holds.removeFirst();
        oldest.piece.leaveBatch();
        heldBytes -= oldest.chargedBytes;
    }
}
