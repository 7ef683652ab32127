package idem.engine.channels;

import idem.engine.blocks.Blocks;

/**
 * Where a checkpoint ends a queue. It leaves out what the sender sent after its own checkpoint of the same epoch. A sender that
 * survives still has that in its log, and one that is lost makes it again.
 *
 * <p>The first request or mark always stays. A merge may have served others because of its key, so a replay must be held to it.
 *
 * @param block the first of which anything is left out, or 0 if the queue is stored whole
 * @param keptPositions how much of that block stays
 * @param position what the checkpoint has as {@link Inbox#received}
 */
record QueueCut(long block, int keptPositions, long position, long hash) {
    static QueueCut of(Inbox inbox, int epoch) {
        Blocks blocks = inbox.blocks;
        long first = inbox.isStamped(epoch) ? firstOfPlainEnd(inbox) : 0;
        long start = inbox.received;
        for (long block = first; block != 0; block = blocks.next(block)) {
            start -= positionsIn(inbox, block);
        }
        long position = Math.max(
                inbox.stampedFrom, start + (first == inbox.head ? Entry.firstPositions(inbox.array(), inbox.at) : 0));
        for (; first != 0 && start + positionsIn(inbox, first) <= position; first = blocks.next(first)) {
            start += positionsIn(inbox, first);
        }
        if (first == 0) {
            return new QueueCut(0, 0, inbox.received, inbox.hash);
        }
        int kept = (int) (position - start);
        long keptHash = StreamHash.of(blocks.array(first), inbox.firstUnread(first), kept, start);
        return new QueueCut(first, kept, position, inbox.hash - hashFrom(inbox, first, start) + keptHash);
    }

    /** Returns the block after the last of the queue's {@link PackedBlocks}, which are stored as they are. */
    private static long firstOfPlainEnd(Inbox inbox) {
        long first = inbox.head;
        for (long block = first; block != 0; block = inbox.blocks.next(block)) {
            first = inbox.packed.sourceOf(block) == null ? first : inbox.blocks.next(block);
        }
        return first;
    }

    private static long hashFrom(Inbox inbox, long first, long start) {
        long hash = 0;
        for (long block = first, position = start; block != 0; block = inbox.blocks.next(block)) {
            int positions = positionsIn(inbox, block);
            hash += StreamHash.of(inbox.blocks.array(block), inbox.firstUnread(block), positions, position);
            position += positions;
        }
        return hash;
    }

    private static int positionsIn(Inbox inbox, long block) {
        return Entry.positionsBetween(inbox.blocks.array(block), inbox.firstUnread(block), inbox.endOf(block));
    }
}
