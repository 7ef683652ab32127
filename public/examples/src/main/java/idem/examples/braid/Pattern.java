package idem.examples.braid;

import idem.examples.common.Dice;
import java.util.List;

/**
 * What a braid's seed decides. Odds of zero mean never.
 *
 * @param keysPerRound round {@code r} has the keys from {@code firstKey + r * keysPerRound} up to the next round's first
 * @param mostRequests from one source to one merger in one round
 * @param changeOdds that a source changes its method or future, or marks, after a request
 * @param eventOdds that a merger does more with a request than remember it
 * @param failOdds that it then fails
 */
record Pattern(
        long seed,
        int sources,
        int rounds,
        long firstKey,
        long keysPerRound,
        int mostRequests,
        int quietOdds,
        int changeOdds,
        int eventOdds,
        int failOdds) {
    private static final int REQUESTS = 40_000;

    static Pattern of(long seed) {
        var dice = new Dice(seed);
        int sources = dice.pick(List.of(1, 3, 9, 30));
        int rounds = dice.pick(List.of(3, 8, 24));
        long keysPerRound = dice.pick(List.of(2L, 300L, 1L << 24, Long.MAX_VALUE / rounds * 2 - 2));
        return new Pattern(
                seed,
                sources,
                rounds,
                keysPerRound > Integer.MAX_VALUE ? Long.MIN_VALUE : -keysPerRound,
                keysPerRound,
                REQUESTS / sources / rounds,
                dice.pick(List.of(0, 2, 5)),
                dice.pick(List.of(0, 4, 60, 1000)),
                dice.pick(List.of(20, 400)),
                dice.oneIn(6) ? 50 : 0);
    }

    long firstKeyOf(int round) {
        return firstKey + round * keysPerRound;
    }
}
