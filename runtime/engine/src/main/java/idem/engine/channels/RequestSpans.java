package idem.engine.channels;

import idem.engine.blocks.Blocks;
import java.util.Arrays;

/** Where the requests of a merge's round lie in their queues. A <em>span</em> is some of one sender's, end to end in one block. */
final class RequestSpans {
    private final Blocks blocks;
    private int[] pages = {};
    private int[] starts = {};
    private int[] senders = {};

    /** By span, and then once more: how many words the earlier ones have. */
    private int[] wordsBefore = {0};

    private int count;

    RequestSpans(Blocks blocks) {
        this.blocks = blocks;
    }

    void clear() {
        count = 0;
    }

    /** Adds one word or more from an index of a block's array on. Of requests with equal keys, those added first are served first. */
    void add(long block, int from, int words, int sender) {
        if (count == pages.length) {
            pages = Arrays.copyOf(pages, 2 * count + 4);
            starts = Arrays.copyOf(starts, pages.length);
            senders = Arrays.copyOf(senders, pages.length);
            wordsBefore = Arrays.copyOf(wordsBefore, pages.length + 1);
        }
        pages[count] = Blocks.pageOf(block);
        starts[count] = from;
        senders[count] = sender;
        wordsBefore[count + 1] = wordsBefore[count] + words;
        count++;
    }

    int words() {
        return wordsBefore[count];
    }

    /** Returns the first span that has at least so many words before it, or else the number of spans. */
    int firstAfter(int words) {
        int found = Arrays.binarySearch(wordsBefore, 0, count + 1, words);
        return found < 0 ? ~found : found;
    }

    int wordsBefore(int span) {
        return wordsBefore[span];
    }

    void copyTo(int[] rows) {
        for (int span = 0; span < count; span++) {
            System.arraycopy(array(span), from(span), rows, wordsBefore[span], to(span) - from(span));
        }
    }

    int[] array(int span) {
        return blocks.page(pages[span]);
    }

    int from(int span) {
        return starts[span];
    }

    int to(int span) {
        return starts[span] + wordsBefore[span + 1] - wordsBefore[span];
    }

    int sender(int span) {
        return senders[span];
    }
}
