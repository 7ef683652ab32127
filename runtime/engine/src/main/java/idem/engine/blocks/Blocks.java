package idem.engine.blocks;

import idem.engine.futures.Cell;
import java.util.Arrays;

/**
 * A shard's blocks, in pages from the {@link BlockPool}. A block's address is {@code page << 32 | offset}, and 0 is none. It
 * has one holder, and never moves.
 *
 * <pre>
 * block = next:2 | used | form | mention | whole entries
 * </pre>
 *
 * {@code used} counts the words of the entries. {@code mention} is this class's own. {@code form} is its holder's,
 * and is zero in a new block.
 *
 * <p>This is a slab allocator: all the blocks of a page have one size, and the one that was freed last, which is likely to be
 * in the cache, is used first. A block that stays for long so keeps none of its page from being used, and nothing needs compacting.
 */
public final class Blocks {
    private static final int NEXT = 0;
    private static final int USED = 2;
    public static final int FORM = 3;
    private static final int MENTION = 4;
    public static final int ENTRIES = 5;

    /** The size classes go 16, 24, 32, 48 and so on up to this many words. A larger block has a page to itself. */
    private static final int MOST_SHARING_WORDS = 8 << 10;

    private static final int LEAST_WORDS = 16;
    private static final int PAGE_WORDS = 16 << 10;

    /** Small blocks have smaller pages, since one small request that waits keeps a whole page. */
    private static final int MOST_BLOCKS_PER_PAGE = 64;

    // A page's record: the size of its blocks, how many are in use, the first that is free, where those that were
    // never used begin, and its neighbours among the pages that have room.
    private static final int BLOCK_WORDS = 0;
    private static final int LIVE = 1;
    private static final int FIRST_FREE = 2;
    private static final int UNTOUCHED = 3;
    private static final int BEFORE = 4;
    private static final int AFTER = 5;
    private static final int RECORD = 8;

    private static final int NO_OFFSET = -1;

    private final Mentions mentions = new Mentions();

    /** By size class: the first page that has room, or 0. */
    private final int[] firstWithRoom = new int[classOf(MOST_SHARING_WORDS) + 1];

    /** By size class: the page that stays if it is empty, or 0. */
    private final int[] keptEmpty = new int[firstWithRoom.length];

    private int[][] pages = {BlockPool.NONE};
    private int[] records = new int[RECORD];
    private int numbered = 1;

    /** The numbers that no page has just now are chained by {@link #AFTER}. */
    private int firstSpareNumber;

    private long heldWords;

    /** Returns an empty block with room for at least so many words of entries. */
    public long allocate(int entryWords) {
        int page;
        int offset = 0;
        if (entryWords > MOST_SHARING_WORDS - ENTRIES) {
            page = addOwnPage(entryWords);
        } else {
            int sizeClass = classOf(ENTRIES + entryWords);
            page = firstWithRoom[sizeClass];
            page = page == 0 ? addSharedPage(sizeClass) : page;
            offset = takeFrom(page, sizeClass);
        }
        int[] words = pages[page];
        for (int field = 0; field < ENTRIES; field++) {
            words[offset + field] = 0;
        }
        return (long) page << Integer.SIZE | offset;
    }

    /** Replaces a block that is on no chain by a larger one, with the same futures and its first so many words of entries. */
    public long grow(long block, int keptWords, int entryWords) {
        long grown = allocate(entryWords);
        System.arraycopy(array(block), (int) block, array(grown), (int) grown, ENTRIES + keptWords);
        array(block)[(int) block + MENTION] = 0;
        free(block);
        return grown;
    }

    /** Frees one block, and lets go of the futures that it mentions. */
    public void free(long block) {
        int page = pageOf(block);
        int offset = (int) block;
        int[] words = pages[page];
        int record = page * RECORD;
        mentions.release(words[offset + MENTION]);
        int blockWords = records[record + BLOCK_WORDS];
        if (blockWords > MOST_SHARING_WORDS) {
            dropPage(page);
            return;
        }
        if (isFull(page)) {
            link(page, classOf(blockWords));
        }
        words[offset + NEXT] = records[record + FIRST_FREE];
        records[record + FIRST_FREE] = offset;
        if (--records[record + LIVE] == 0) {
            emptied(page, classOf(blockWords));
        }
    }

    /** Returns the array that a block lies in, from the offset {@code (int) block}. */
    public int[] array(long block) {
        return pages[pageOf(block)];
    }

    public static int pageOf(long block) {
        return (int) (block >>> Integer.SIZE);
    }

    public int[] page(int number) {
        return pages[number];
    }

    /** Returns how many words of entries a block has room for, which may be more than were asked for. */
    public int capacity(long block) {
        return records[pageOf(block) * RECORD + BLOCK_WORDS] - ENTRIES;
    }

    /** Returns where a block's entries start in its array. */
    public static int first(long block) {
        return (int) block + ENTRIES;
    }

    public int used(long block) {
        return array(block)[(int) block + USED];
    }

    public void setUsed(long block, int entryWords) {
        array(block)[(int) block + USED] = entryWords;
    }

    public long next(long block) {
        int[] words = array(block);
        return (long) words[(int) block + NEXT + 1] << Integer.SIZE | words[(int) block + NEXT];
    }

    public void setNext(long block, long next) {
        int[] words = array(block);
        words[(int) block + NEXT] = (int) next;
        words[(int) block + NEXT + 1] = pageOf(next);
    }

    /** Has a block keep a future that its words name. Futures must be given in the order of the words. */
    public void mention(long block, Cell future) {
        int[] words = array(block);
        words[(int) block + MENTION] = mentions.with(words[(int) block + MENTION], future);
    }

    /** Counts the futures that a block mentions. The same one twice in a row counts once. */
    public int mentionCount(long block) {
        return mentions.count(mentionOf(block));
    }

    public Cell mentioned(long block, int index) {
        return mentions.get(mentionOf(block), index);
    }

    /** Returns a future that a block mentions, and lets go of those before it, so that it is now the first. */
    public Cell find(long block, long caller, long number) {
        return mentions.find(mentionOf(block), caller, number);
    }

    /** Gives back the empty pages that it has kept, for whichever shard has the thread next. */
    public void releaseEmptyPages() {
        for (int sizeClass = 0; sizeClass < firstWithRoom.length; sizeClass++) {
            int page = keptEmpty[sizeClass];
            if (page != 0 && records[page * RECORD + LIVE] == 0) {
                unlink(page, sizeClass);
                dropPage(page);
            }
            keptEmpty[sizeClass] = 0;
        }
    }

    /** Counts the memory of the pages, in use or not. */
    public long heldBytes() {
        return heldWords * Integer.BYTES;
    }

    private int mentionOf(long block) {
        return array(block)[(int) block + MENTION];
    }

    private int takeFrom(int page, int sizeClass) {
        int record = page * RECORD;
        int offset = records[record + FIRST_FREE];
        if (offset == NO_OFFSET) {
            offset = records[record + UNTOUCHED];
            records[record + UNTOUCHED] += records[record + BLOCK_WORDS];
        } else {
            records[record + FIRST_FREE] = pages[page][offset + NEXT];
        }
        records[record + LIVE]++;
        if (isFull(page)) {
            unlink(page, sizeClass);
        }
        return offset;
    }

    private boolean isFull(int page) {
        int record = page * RECORD;
        return records[record + FIRST_FREE] == NO_OFFSET
                && records[record + UNTOUCHED] + records[record + BLOCK_WORDS] > pages[page].length;
    }

    /** One empty page of each size is kept, or a channel with one request at a time would take a page for each. */
    private void emptied(int page, int sizeClass) {
        int record = page * RECORD;
        int kept = keptEmpty[sizeClass];
        if (kept == 0 || kept == page || records[kept * RECORD + LIVE] > 0) {
            keptEmpty[sizeClass] = page;
            records[record + FIRST_FREE] = NO_OFFSET;
            records[record + UNTOUCHED] = 0;
        } else {
            unlink(page, sizeClass);
            dropPage(page);
        }
    }

    private int addSharedPage(int sizeClass) {
        int blockWords = wordsOf(sizeClass);
        int page = addPage(BlockPool.ofThisThread().take(Math.min(MOST_BLOCKS_PER_PAGE * blockWords, PAGE_WORDS)));
        records[page * RECORD + BLOCK_WORDS] = blockWords;
        link(page, sizeClass);
        return page;
    }

    private int addOwnPage(int entryWords) {
        if (entryWords > BlockPool.LONGEST_ARRAY - ENTRIES) {
            throw new OutOfMemoryError("a request has more words than fit in an array");
        }
        int page = addPage(BlockPool.ofThisThread().takeSnug(ENTRIES + entryWords));
        records[page * RECORD + BLOCK_WORDS] = pages[page].length;
        return page;
    }

    private int addPage(int[] words) {
        int page = firstSpareNumber;
        if (page != 0) {
            firstSpareNumber = records[page * RECORD + AFTER];
        } else {
            if (numbered == pages.length) {
                pages = Arrays.copyOf(pages, 2 * numbered);
                records = Arrays.copyOf(records, 2 * numbered * RECORD);
            }
            page = numbered++;
        }
        pages[page] = words;
        heldWords += words.length;
        Arrays.fill(records, page * RECORD, (page + 1) * RECORD, 0);
        records[page * RECORD + FIRST_FREE] = NO_OFFSET;
        return page;
    }

    private void dropPage(int page) {
        heldWords -= pages[page].length;
        BlockPool.ofThisThread().give(pages[page]);
        pages[page] = BlockPool.NONE;
        records[page * RECORD + AFTER] = firstSpareNumber;
        firstSpareNumber = page;
    }

    private void link(int page, int sizeClass) {
        int after = firstWithRoom[sizeClass];
        records[page * RECORD + BEFORE] = 0;
        records[page * RECORD + AFTER] = after;
        // Page 0 is none, and its record takes the writes that would otherwise need a test.
        records[after * RECORD + BEFORE] = page;
        firstWithRoom[sizeClass] = page;
    }

    private void unlink(int page, int sizeClass) {
        int before = records[page * RECORD + BEFORE];
        int after = records[page * RECORD + AFTER];
        records[after * RECORD + BEFORE] = before;
        if (before == 0) {
            firstWithRoom[sizeClass] = after;
        } else {
            records[before * RECORD + AFTER] = after;
        }
    }

    /** Returns the least class with so many words. Each power of two has two: itself, and half as much again. */
    private static int classOf(int words) {
        int below = Math.max(words, LEAST_WORDS) - 1;
        int topBit = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(below);
        return 2 * topBit + (below >> (topBit - 1) & 1) - 7;
    }

    private static int wordsOf(int sizeClass) {
        return (LEAST_WORDS + (sizeClass & 1) * LEAST_WORDS / 2) << (sizeClass >> 1);
    }
}
