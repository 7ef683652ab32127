package idem.engine.futures;

import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides where one message cuts the chains of futures that it mentions. A <em>link</em> is a future whose small value mentions
 * others. To copy one is to copy all that it leads to, which may be a run's whole history. So a link that leads to much is only
 * named, and is fetched when an object reads it.
 *
 * <p>That is safe only while its home keeps it, so not every link {@link Cell#mayBeNamed may be named}. Those that came as copies
 * may not, but they came in a piece of bounded size, which ends in futures that came without their values.
 */
final class ChainCuts {
    /** A link that leads to no more is copied, since to fetch it would cost a round trip. */
    private static final int LIGHT_WORDS = 512;
    /** About what a future's name, kind and counts take. */
    private static final int CELL_WORDS = 8;

    /** Whether each link is named. Null while none has been met, as in most messages. */
    private @Nullable IdentityHashMap<Cell, Boolean> named;

    private int spareWords;

    /** Allows so many words for pieces of heavy chains, which a reader who walks them would otherwise fetch link by link. */
    ChainCuts(int spareWords) {
        this.spareWords = spareWords;
    }

    /** Has a cell copied whatever it leads to, because it is what the receiver asked for. */
    void copy(Cell cell) {
        if (cell.isLink()) {
            decisions().put(cell, false);
        }
    }

    /** Says whether the message leaves out a cell's small value. The answer stays the same. */
    boolean names(Cell cell) {
        return cell.mayBeNamed() && decisions().computeIfAbsent(cell, this::decide);
    }

    private boolean decide(Cell link) {
        if (wordsLeftAfter(link, LIGHT_WORDS, false) >= 0) {
            return false;
        }
        int left = wordsLeftAfter(link, spareWords, true);
        if (left >= 0) {
            spareWords = left;
            return false;
        }
        link.wasNamed();
        return true;
    }

    /** Counts down what a cell leads to, or only as far as the next possible cuts, and stops once below zero. */
    private static int wordsLeftAfter(Cell cell, int words, boolean toNextCuts) {
        int left = words - CELL_WORDS;
        if (cell.words == null || cell.large) {
            return left;
        }
        left -= cell.words.length;
        for (int i = 0; i < cell.nested.length && left >= 0; i++) {
            Cell next = cell.nested[i].end();
            left = toNextCuts && next.mayBeNamed() ? left - CELL_WORDS : wordsLeftAfter(next, left, toNextCuts);
        }
        return left;
    }

    private IdentityHashMap<Cell, Boolean> decisions() {
        if (named == null) {
            named = new IdentityHashMap<>();
        }
        return named;
    }
}
