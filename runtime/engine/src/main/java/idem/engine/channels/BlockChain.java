package idem.engine.channels;

import idem.engine.blocks.Blocks;

/**
 * Where an {@link Outbox} keeps the entries that have not left. Most often that is one block, the <em>tail</em>, which is sized by
 * what the channel has lately sent at a time and grows by being copied. So the receiver gets a turn's requests in one piece. Only a
 * tail that is large already is put on a chain of full blocks instead.
 */
abstract class BlockChain {
    static final int NO_RUN = -1;

    private static final int MOST_GROWN_WORDS = (8 << 10) - Blocks.ENTRIES;

    final Blocks blocks;

    long tail;

    /** How many words of the tail are whole entries, and how many it has room for. */
    int used;

    int capacity;

    /** Where the tail's last entry starts, counted from its first, if that is a run which may still grow. */
    int lastRun = NO_RUN;

    private long firstFull;
    private long lastFull;
    private int expectedWords;

    BlockChain(Blocks blocks) {
        this.blocks = blocks;
    }

    final long firstFullBlock() {
        return firstFull;
    }

    /** Returns about how much the channel has lately sent at a time. */
    final int expectedWords() {
        return expectedWords;
    }

    final boolean hasFullBlocks() {
        return firstFull != 0;
    }

    /** Makes room in the tail for so many more words. */
    final void reserve(int words) {
        if (capacity - used < words) {
            enlarge(0, words);
        }
    }

    /** Makes room in the tail for an entry of so many {@code words}, of which the first few are {@code begun} there. */
    final void enlarge(int begun, int words) {
        if (tail == 0) {
            tail = blocks.allocate(Math.max(words, expectedWords));
        } else if (used == 0 || words <= MOST_GROWN_WORDS - used) {
            int doubled = (int) Math.min(2L * capacity, MOST_GROWN_WORDS);
            tail = blocks.grow(tail, used + begun, Math.max(used + words, doubled));
        } else {
            long next = blocks.allocate(Math.max(words, Math.min(used, MOST_GROWN_WORDS)));
            System.arraycopy(
                    blocks.array(tail), Blocks.first(tail) + used, blocks.array(next), Blocks.first(next), begun);
            var _ = closeTail();
            tail = next;
        }
        capacity = blocks.capacity(tail);
    }

    /** Puts the tail on the chain, unless it is empty, and returns the chain's last block. */
    final long closeTail() {
        if (used > 0) {
            blocks.setUsed(tail, used);
            if (firstFull == 0) {
                firstFull = tail;
            } else {
                blocks.setNext(lastFull, tail);
            }
            lastFull = tail;
            int lately = Math.min(used, MOST_GROWN_WORDS);
            expectedWords = Math.max(lately, (expectedWords + lately) / 2);
        } else if (tail != 0) {
            blocks.free(tail);
        }
        tail = 0;
        used = 0;
        capacity = 0;
        lastRun = NO_RUN;
        return lastFull;
    }

    /** Gives up all its blocks, and returns the first, or 0 if there is none. */
    final long takeBlocks() {
        var _ = closeTail();
        long first = firstFull;
        firstFull = 0;
        lastFull = 0;
        return first;
    }
}
