package idem.engine.calls;

import idem.api.spi.NamedFuture;
import idem.verifier.program.ValueTooLargeError;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Encoded values that are not on their way to anyone yet. */
public final class WordList extends WordWriter {
    private static final int MOST_KEPT_WORDS = 1 << 14;

    private final List<NamedFuture<?>> futures = new ArrayList<>(0);

    /** What the last value took, with some to spare. A large one is mostly followed by its like, which need not grow step by step. */
    private int expectedWords;

    public int size() {
        return end;
    }

    /** Lists the futures in the values, in order, with repeats. */
    public List<NamedFuture<?>> futures() {
        return futures;
    }

    /** Returns the words, and empties the list for other values. It keeps its room, unless that is large. */
    public int[] take() {
        int[] taken = words.length > MOST_KEPT_WORDS && end == words.length ? words : Arrays.copyOf(words, end);
        if (words.length > MOST_KEPT_WORDS) {
            words = new int[0];
        }
        expectedWords = end + end / 16;
        end = 0;
        futures.clear();
        return taken;
    }

    @Override
    protected void makeRoom(int more) {
        ValueTooLargeError.requireFits(endAfter(more));
        boolean seemsAlike = end > Math.max(MOST_KEPT_WORDS, expectedWords / 4) && endAfter(more) <= expectedWords;
        words = Arrays.copyOf(
                words,
                Math.clamp(seemsAlike ? expectedWords : 2L * end + 16, endAfter(more), ValueTooLargeError.MOST_WORDS));
    }

    @Override
    protected void attach(NamedFuture<?> future) {
        futures.add(future);
    }
}
