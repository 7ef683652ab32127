package idem.verifier.runtime.kernel;

import idem.verifier.vectorizer.plan.Layout;

/**
 * Decides whether a kernel pays, from the work that its calls report. Each call adds what it has gained to a credit, or takes
 * off what it has lost. A kernel in debt rests until the program's own loop has done {@value #REST_PER_LOSS} times the work that
 * it owes, and then starts afresh. So its losses stay a small share of the loop's time, whatever causes them.
 *
 * <p>Each thread has an account of its own, since a loop may offer in every iteration, and every core may be in that loop.
 */
final class Accounts {
    private static final int REST_PER_LOSS = 64;

    /** This outlasts a few calls that were abandoned. */
    private static final long MOST_CREDIT = -4L * Layout.OVERDRAFT;

    /** Each loss also takes one such part of the credit, so that old gains don't pay for a long series of small losses. */
    private static final int LOSSES_TO_FORGET = 64;

    /** How many calls the mean run remembers. */
    private static final int RUNS = 4;

    /** The mean run is this many times the first block. */
    private static final int BLOCKS_PER_RUN = 4;

    /** Threads that get the same account only blur its figures. */
    private static final int THREADS = 2 * Runtime.getRuntime().availableProcessors();

    /** Accounts lie this far apart, so that no two share a cache line. */
    private static final int WORDS = 12;

    /** The offers that are still to be declined, if it is positive. */
    private static final int REST = 0;

    private static final int CREDIT = 1;

    /** The work that an offer stood for, in the last call that ended in debt and took any iterations. */
    private static final int WORK_PER_OFFER = 2;

    /** A moving mean of the iterations that are taken before a stage cuts a block short. */
    private static final int RUN = 3;

    private final long[] words = new long[(1 + THREADS) * WORDS];

    /** {@return the account of the thread with this number} */
    static int of(int thread) {
        return (1 + Math.floorMod(thread, THREADS)) * WORDS;
    }

    /** Counts an offer. This is all that a loop pays while its kernel rests, and is short enough to be inlined anywhere. */
    boolean declines(int account) {
        return --words[account + REST] >= 0;
    }

    /** {@return how many iterations the next call should begin with} */
    int firstBlock(int account) {
        return (int) words[account + RUN] / BLOCKS_PER_RUN;
    }

    /** @param wasCut whether a stage has discarded iterations that an earlier one had run */
    void recordRun(int account, int iterations, boolean wasCut) {
        long run = words[account + RUN];
        words[account + RUN] = Math.min(run + (iterations - (wasCut ? run : 0)) / RUNS, BLOCKS_PER_RUN * Layout.BLOCK);
    }

    /** {@return the debt, if the call has left one} It must then be settled with a {@link #rest}. */
    long recordGain(int account, long gain) {
        long before = words[account + CREDIT];
        long credit = before + gain - (gain < 0 ? before / LOSSES_TO_FORGET : 0);
        words[account + CREDIT] = Math.clamp(credit, 0, MOST_CREDIT);
        return Math.max(0, -credit);
    }

    /**
     * @param counted the work that the call's offer stood for, or 0 if the call has not shown that
     * @param estimated what to assume until one has
     */
    void rest(int account, long debt, long counted, long estimated) {
        long known = counted > 0 ? counted : words[account + WORK_PER_OFFER];
        words[account + WORK_PER_OFFER] = known;
        words[account + REST] = Math.ceilDiv(REST_PER_LOSS * debt, known > 0 ? known : estimated);
    }
}
