package idem.engine.placement;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps shards from moving again and again for gains that never come. Loads are noisy, so a search nearly always finds a placement that
 * would have been better in the last second. A run that has lately moved shards therefore only watches such a plan at first. It moves once
 * later measurements show that staying has cost it what the moves would, and forgets a plan that they don't bear out.
 */
final class MoveDamper {
    /** Every host hears of a round of moves, and the shards that moved run in cold code. */
    private static final double ROUND_SECONDS = 0.25;

    /** The measurement that a plan was fitted to counts for this long. */
    private static final double FIRST_SECONDS = 0.5;

    private static final double MEMORY_NS = 30e9;

    private List<Integer> seenNodes = List.of();

    /** A count that fades. Staying must cost the price of the moves so many times over. */
    private double recentRounds;

    private long judgedNs;
    private @Nullable Watched watched;

    private record Watched(List<Integer> nodes, int[] before, int[] after, double forgoneSeconds) {}

    /**
     * Says whether to make the moves that a search has just found, if any.
     *
     * @param nodes the numbers of the problem's nodes
     */
    boolean allows(PlacementProblem problem, List<Integer> nodes, int[] found, long nowNs) {
        double passedNs = (double) (nowNs - judgedNs);
        judgedNs = nowNs;
        // A node that has come or gone is no noise.
        recentRounds = seenNodes.equals(nodes) ? recentRounds * Math.exp(-passedNs / MEMORY_NS) : 0;
        seenNodes = nodes;
        int[] present =
                problem.shards().stream().mapToInt(PlacementProblem.Shard::node).toArray();
        Watched earlier = watched;
        watched = null;
        if (Arrays.equals(present, found)) {
            return false;
        }
        double gain = earlier != null && earlier.nodes.equals(nodes) && Arrays.equals(earlier.before, present)
                ? Placer.gainOf(problem, earlier.after)
                : 0;
        // Time in which no search was allowed shows nothing.
        double seconds = Math.min(passedNs / 1e9, Assignment.HORIZON_SECONDS / 4);
        Watched plan = earlier != null && gain > Placer.WORTHWHILE
                ? new Watched(nodes, present, earlier.after, earlier.forgoneSeconds + gain * seconds)
                : new Watched(nodes, present, found, Placer.gainOf(problem, found) * FIRST_SECONDS);
        if (plan.forgoneSeconds < recentRounds * (ROUND_SECONDS + Placer.priceSeconds(problem, found))) {
            watched = plan;
            return false;
        }
        recentRounds++;
        return true;
    }
}
