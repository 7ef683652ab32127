package idem.engine.channels;

import idem.engine.blocks.BlockPool;
import idem.engine.blocks.Blocks;

/** Looks at the entries of a queue one after another, across its blocks, and removes none. One serves for queue after queue. */
final class EntryWalk {
    /** The array of the entry that it has got to, and where that starts and ends. */
    int[] words = BlockPool.NONE;

    int at;
    int end;
    long block;

    private int blockEnd;

    /** Goes to the first entry, which must be loaded. */
    void start(BlockQueue queue) {
        block = queue.head;
        blockEnd = queue.end;
        words = queue.array();
        enter(queue.at);
    }

    /** Goes to the next entry, and says whether there is one. */
    boolean advance(BlockQueue queue) {
        if (end < blockEnd) {
            enter(end);
            return true;
        }
        long next = queue.loadAfter(block);
        if (next == 0) {
            return false;
        }
        block = next;
        blockEnd = queue.endOf(next);
        words = queue.blocks.array(next);
        enter(Blocks.first(next));
        return true;
    }

    /** Lets go of the last array, which may be a large one. */
    void finish() {
        words = BlockPool.NONE;
    }

    private void enter(int entry) {
        at = entry;
        end = Entry.end(words, entry);
    }
}
