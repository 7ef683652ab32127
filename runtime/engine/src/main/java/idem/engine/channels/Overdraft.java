package idem.engine.channels;

import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import org.jspecify.annotations.Nullable;

/**
 * How far one sender may overrun its credit, on all its channels together, because it was held back in a
 * stall. So a queue can grow as deep as the program needs, and no other sender's does.
 *
 * <p>One that goes unused lapses. The next stall brings all of it back, so a need that recurs is not learnt again by doubling.
 */
final class Overdraft {
    private static final int IDLE_COMMITS_TO_LAPSE = 8;
    private static final int LEAST_GROWTH_DIVISOR = 4;

    private long limitWords;
    private boolean lapsed;
    private long drawnWords;
    private int idleCommits;
    private @Nullable Runnable waiter;

    long allowedWords() {
        return lapsed ? 0 : limitWords;
    }

    /** Returns what is left, which is negative if the sender must wait. */
    long leftWords() {
        return allowedWords() - drawnWords;
    }

    /** Takes more words, or gives some back. */
    void draw(long words) {
        drawnWords += words;
        idleCommits = words == 0 ? idleCommits : 0;
        if (words < 0) {
            wake();
        }
    }

    /** Runs {@code action} once, when more is left. */
    void whenRaised(Runnable action) {
        waiter = action;
    }

    /** Doubles it, until that would add over {@code cheapWords}. Whatever the program does not need, a fast sender will fill too. */
    void widenIfSpent(long leastWords, long cheapWords) {
        if (leftWords() < 0) {
            long moreWords =
                    Math.clamp(Math.max(leastWords, cheapWords), drawnWords / LEAST_GROWTH_DIVISOR, drawnWords);
            limitWords = Math.max(limitWords, Math.max(leastWords, drawnWords + moreWords));
            lapsed = false;
            wake();
        }
    }

    void commit() {
        lapsed |= drawnWords == 0 && ++idleCommits >= IDLE_COMMITS_TO_LAPSE;
    }

    /** What is drawn is not written, since the outboxes show it. */
    void write(ImageWriter out) {
        out.writeLong(limitWords);
        out.writeBoolean(lapsed);
    }

    void read(ImageReader in) {
        limitWords = in.readLong();
        lapsed = in.readBoolean();
    }

    private void wake() {
        if (waiter != null) {
            waiter.run();
            waiter = null;
        }
    }
}
