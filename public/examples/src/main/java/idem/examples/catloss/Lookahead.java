package idem.examples.catloss;

/**
 * How far the assessments run ahead of the claims. Sampling needs no index, so while a fault holds up the claims, every
 * other machine can go on with the samples that it has been sent.
 *
 * <p>All of it grows from nothing, so that the first result waits for no later period.
 *
 * @param lag how many periods a policy has assessed and not yet claimed
 */
record Lookahead(int periods, int lag) {
    /** A lag of 100 cost more, in its growth and in checkpoints, than it won back in faults. */
    private static final int MOST_LAG_PERIODS = 24;

    /** An assessment that waits costs memory, which only its sampling can repay. */
    private static final int SAMPLES_PER_LAG_PERIOD = 100;

    /** With fewer, sampling an assessment costs less than keeping it in memory and in checkpoints does. */
    private static final int LEAST_SAMPLES = 500;

    private static final int BURSTS_PER_LAG = 3;

    /** The last of these needs the index that comes with the first result, so nothing later is sent before that. */
    private static final int PERIODS_IN_STEP = 3;

    /** After those, and until the lag is reached, so many periods are assessed for each that is claimed. */
    private static final int RAMP = 2;

    /** Bursts grow by one period for so many that have been sent. */
    private static final int BURST_RAMP = 4;

    static Lookahead none(Settings settings) {
        return new Lookahead(settings.periods(), 0);
    }

    static Lookahead suitedTo(Settings settings) {
        if (settings.samples() < LEAST_SAMPLES) {
            return none(settings);
        }
        return new Lookahead(
                settings.periods(), Math.min(settings.samples() / SAMPLES_PER_LAG_PERIOD, MOST_LAG_PERIODS));
    }

    /** Returns how many periods a policy claims before it serves anything after the first {@code ended}. */
    int claimedAfter(int ended) {
        if (ended <= PERIODS_IN_STEP || ended == periods) {
            return ended;
        }
        return Math.max(ended - lag, PERIODS_IN_STEP + (ended - PERIODS_IN_STEP) / RAMP);
    }

    /** Returns how many periods the catalogue sends together, so that they travel in a few large packets. */
    int burstAfter(int sent) {
        return Math.min(Math.clamp(sent / BURST_RAMP, 1, Math.max(1, lag / BURSTS_PER_LAG)), periods - sent);
    }

    /**
     * Returns for how many periods the perils have had their events, once the catalogue has {@code ended} so many. A region serves no
     * strike until the end of its period has come. If all of them are there by then, it and its policies take the period in one go.
     */
    int dispatchedAfter(int ended) {
        return lag == 0 ? Math.min(ended + 1, periods) : ended;
    }

    /**
     * Returns the period whose index the catalogue waits for before that burst, or -1 for none. When that index comes,
     * the policies still have over a burst queued. So the next need not hurry, and yet the queues stay bounded.
     */
    int awaitedAfter(int sent) {
        int queued = 3 * burstAfter(sent) / 2;
        return sent == 0 ? -1 : claimedAfter(sent - queued + 1) - 1;
    }
}
