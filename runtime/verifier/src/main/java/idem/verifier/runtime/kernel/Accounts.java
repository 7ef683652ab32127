package idem.verifier.runtime.kernel;

import idem.verifier.vectorizer.plan.Layout;

/**
 * Decides whether a kernel pays, from the work that its calls report. Each call adds what it has gained to a credit, or takes
 * off what it has lost. A kernel in debt rests until the program's own loop has done {@value #REST_PER_LOSS} times the work that
 * was lost, and then starts afresh. So its losses stay a small share of the loop's time, whatever causes them.
 *
 * <p>Each thread has an account of its own, since a loop may offer in every iteration, and every core may be in that loop.
 */
final class Accounts {
    static final int REST_PER_LOSS = 64;

    /** It outlasts a few calls that were abandoned. */
    private static final long MOST_CREDIT = -4L * Layout.OVERDRAFT;

    /** Each loss also takes one such part of the credit, so that old gains don't pay for a long series of small losses. */
    private static final int LOSSES_TO_FORGET = 64;

    /** Threads that get the same account only blur its figures. */
    private static final int THREADS = 4 * Integer.highestOneBit(Runtime.getRuntime().availableProcessors());

    /** An account's words have two cache lines to themselves. */
    private static final int WORDS = 16;

    /** If it is negative, this is the work that the loop must do before the kernel's next call. */
    private static final int CREDIT = 0;

    /** The loop's work in one iteration, and the most iterations that an offer is believed to stand for. */
    private static final int ITERATION_WORK = 1;

    private static final int BELIEVED_ITERATIONS = 2;

    /** A moving mean of the iterations that a call takes before a stage cuts a block short. */
    private static final int RUN = 3;

    /** The mean run is this many times the first block. */
    private static final int BLOCKS_PER_RUN = 4;

    private final long[] words = new long[(1 + THREADS) * WORDS];

    /** @param iterationWork an estimate, for as long as no call has counted it */
    Accounts(long iterationWork) {
        for (int account = WORDS; account < words.length; account += WORDS) {
            words[account + ITERATION_WORK] = Math.max(1, iterationWork);
        }
    }

    /** {@return whether the kernel is to be called} If not, the offered iterations count towards its rest. */
    boolean admit(int thread, int iterations) {
        int account = accountOf(thread);
        long credit = words[account + CREDIT];
        if (credit >= 0) {
            return true;
        }
        long work = words[account + ITERATION_WORK] * Math.min(iterations, words[account + BELIEVED_ITERATIONS]);
        words[account + CREDIT] = Math.min(0, credit + work);
        return false;
    }

    /** {@return how many iterations the next call should begin with} */
    int firstBlock(int thread) {
        return (int) words[accountOf(thread) + RUN] / BLOCKS_PER_RUN;
    }

    /** @param wasCut whether a stage has discarded iterations that an earlier one had run */
    void record(int thread, int iterations, long spent, long replaced, boolean wasCut) {
        int account = accountOf(thread);
        long before = Math.max(0, words[account + CREDIT]);
        long gain = replaced - spent;
        long credit = Math.min(before + gain - (gain < 0 ? before / LOSSES_TO_FORGET : 0), MOST_CREDIT);
        if (credit < 0) {
            credit *= REST_PER_LOSS;
            // A loop may break long before the end of its range.
            words[account + BELIEVED_ITERATIONS] = iterations + 1L;
            if (iterations > 0) {
                words[account + ITERATION_WORK] = Math.max(1, replaced / iterations);
            }
        }
        words[account + CREDIT] = credit;
        long run = words[account + RUN];
        words[account + RUN] = Math.min(run + iterations / 4 - (wasCut ? run / 4 : 0), BLOCKS_PER_RUN * Layout.BLOCK);
    }

    private static int accountOf(int thread) {
        return (1 + (thread & (THREADS - 1))) * WORDS;
    }
}
