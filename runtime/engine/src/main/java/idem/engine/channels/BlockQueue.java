package idem.engine.channels;

import idem.engine.blocks.Blocks;

/**
 * Where an {@link Inbox} keeps its entries: a chain of {@link Blocks}, none of them empty. It holds only numbers, so a queue
 * that fills and drains gives the garbage collector nothing to do.
 *
 * <p>A long queue may have {@link PackedBlocks}, each of which is unpacked only when the reader gets to it.
 */
class BlockQueue {
    /** Entries that trickle into a queue get ever larger blocks, up to this size, so that headers take little of its memory. */
    private static final int MOST_SPARE_WORDS = 256 - Blocks.ENTRIES;

    final Blocks blocks;
    final PackedBlocks packed;

    /** Both are 0 if the queue is empty. */
    long head;

    long tail;

    /** Where the head's unread entries start and end in its array. They are equal until a packed head is loaded. */
    int at;

    int end;

    BlockQueue(Blocks blocks, PackedBlocks packed) {
        this.blocks = blocks;
        this.packed = packed;
    }

    public final boolean isEmpty() {
        return head == 0;
    }

    /** Returns the array that holds the first entry, which must be loaded. */
    public final int[] array() {
        return blocks.array(head);
    }

    /** Returns where the first entry starts in {@link #array}. */
    public final int cursor() {
        return at;
    }

    /** Counts the queued requests. It changes nothing and unpacks nothing, so anybody may look. */
    public final long countRequests() {
        long count = 0;
        for (long block = head; block != 0; block = blocks.next(block)) {
            count += packed.isPacked(block)
                    ? packed.countRequests(block)
                    : Entry.requestsBetween(blocks.array(block), firstUnread(block), endOf(block));
        }
        return count;
    }

    /** Reads both ends of the first block, for the sake of the cache. */
    final int touchHead() {
        return at == end ? 0 : array()[at] + array()[end - 1];
    }

    /** Sees to it that the first entry can be read, and says whether there is one. */
    final boolean load() {
        if (at == end && head != 0) {
            var _ = unpack(0, head);
        }
        return head != 0;
    }

    /** Returns the block after one of this queue's, ready to be read, or 0. */
    final long loadAfter(long block) {
        long next = block == tail ? 0 : blocks.next(block);
        return next != 0 && packed.isPacked(next) ? unpack(block, next) : next;
    }

    /** Removes the words before an index of the head's array. */
    final void removeUpTo(int index) {
        at = index;
        if (index == end) {
            dropHead();
        }
    }

    final void clear() {
        while (head != 0) {
            long next = blocks.next(head);
            packed.free(head);
            head = next;
        }
        setHead(0);
    }

    /** Takes over a chain of blocks. */
    final void link(long first, long last) {
        if (head == 0) {
            setHead(first);
        } else {
            blocks.setNext(tail, first);
        }
        tail = last;
    }

    /** Adds so many words, for the caller to fill with whole entries, and returns where they start in the tail's array. */
    final int extend(int words) {
        int used = tail == 0 ? 0 : blocks.used(tail);
        if (tail == 0 || blocks.capacity(tail) - used < words || packed.sourceOf(tail) != null) {
            long block = blocks.allocate(Math.max(words, (int) Math.min(2L * used, MOST_SPARE_WORDS)));
            blocks.setUsed(block, words);
            link(block, block);
            return Blocks.first(block);
        }
        blocks.setUsed(tail, used + words);
        end += tail == head ? words : 0;
        return Blocks.first(tail) + used;
    }

    /** Has a block follow {@code before}, or be the head if that is 0. It must name the block after it already. */
    final void splice(long before, long block) {
        if (before == 0) {
            setHead(block);
        } else {
            blocks.setNext(before, block);
        }
        tail = blocks.next(block) == 0 ? block : tail;
    }

    final int firstUnread(long block) {
        return block == head ? at : Blocks.first(block);
    }

    final int endOf(long block) {
        return Blocks.first(block) + blocks.used(block);
    }

    /** Unpacks a block that follows {@code before}, or is the head if that is 0, and returns its new address. */
    final long unpack(long before, long block) {
        long unpacked = packed.unpack(block);
        splice(before, unpacked);
        return unpacked;
    }

    private void dropHead() {
        long next = head == tail ? 0 : blocks.next(head);
        packed.free(head);
        setHead(next);
    }

    private void setHead(long block) {
        head = block;
        tail = block == 0 ? 0 : tail;
        at = Blocks.first(block);
        end = block == 0 ? at : endOf(block);
    }
}
