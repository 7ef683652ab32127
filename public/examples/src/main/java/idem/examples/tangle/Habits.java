package idem.examples.tangle;

import idem.examples.common.Dice;
import idem.examples.common.Scramble;

/**
 * What all the objects of one tangle have in common. Each of the odds is one in so many, or zero for never.
 *
 * @param burstOdds that a round has enough requests to fill the windows of its edges
 * @param bulkOdds that a note is large
 * @param troubleOdds that an object does, late in the run, something that halts it or can deadlock
 * @param taskOdds that a request starts a task
 */
public record Habits(
        long seed,
        int rounds,
        int burstOdds,
        int bulkOdds,
        int childOdds,
        int waitOdds,
        int publishOdds,
        int troubleOdds,
        int taskOdds) {
    static final int BURST = 12;
    private static final int RANKS_PER_ROUND = 64;

    static Habits of(long seed, int taskOdds) {
        var dice = new Dice(seed);
        return new Habits(
                seed,
                10 + dice.below(40),
                dice.oneIn(3) ? 6 + dice.below(20) : 0,
                dice.oneIn(3) ? 30 + dice.below(200) : 0,
                dice.oneIn(4) ? 0 : 3 + dice.below(20),
                1 + dice.below(12),
                2 + dice.below(80),
                dice.oneIn(3) ? 20 + dice.below(150) : 0,
                taskOdds);
    }

    static long rank(int round, int place) {
        return (long) round * RANKS_PER_ROUND + place;
    }

    /** Says how many requests one player sends to an object in a round. Both ends work it out. */
    int requests(int from, int to, int round) {
        var dice = new Dice(seed + Scramble.mix(rank(round, from) * RANKS_PER_ROUND + to));
        // Senders that overfill each other's windows in a cycle stall the run, so a burst is on most edges at once.
        return new Dice(seed + round).oneIn(burstOdds) && !dice.oneIn(6) ? BURST : dice.below(4);
    }
}
