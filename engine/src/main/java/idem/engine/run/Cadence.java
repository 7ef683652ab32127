package idem.engine.run;

/**
 * Decides when a busy run takes its next checkpoints, and may move shards. Checkpoints hold the run up, but without them a lost shard has more to
 * replay, and no shard can move.
 *
 * <p>What they cost is taken to be how long they took. Sizes say little: on a small machine most of it goes on packets,
 * files and code that is run too seldom to be compiled.
 */
final class Cadence {
    private static final long LEAST_REST_NS = 1_500_000_000;
    private static final long RESTS_PER_CHECKPOINT = 20;
    private static final long MOST_REPLAY_NS = 1_500_000_000;

    /** Moves stall a run for up to a second, so they must have time to earn that back. */
    private static final long LEAST_BALANCING_GAP_NS = 7_000_000_000L;

    private final long beganNs;
    private long balancingDueNs;
    private long calledNs;
    private long dueNs;

    Cadence(long nowNs) {
        beganNs = nowNs;
        calledNs = nowNs;
        balancingDueNs = nowNs + 2 * LEAST_REST_NS;
        dueNs = nowNs + LEAST_REST_NS;
    }

    void called(long nowNs) {
        calledNs = nowNs;
    }

    /** Hears that all the checkpoints are stored, and what share of a core the busiest shard had used. */
    void completed(long nowNs, double busiest) {
        long tookNs = nowNs - calledNs;
        long affordableNs = Math.min(RESTS_PER_CHECKPOINT * tookNs, (long) (MOST_REPLAY_NS / busiest));
        // Loads are measured from one checkpoint to the next, so the first few come sooner.
        long restNs = Math.min(Math.max(tookNs, affordableNs), calledNs - beganNs);
        dueNs = nowNs + Math.max(LEAST_REST_NS, restNs);
    }

    void balanced(long nowNs) {
        balancingDueNs = nowNs + LEAST_BALANCING_GAP_NS;
    }

    boolean allowsBalancing(long nowNs) {
        return nowNs - balancingDueNs >= 0;
    }

    boolean isDue(long nowNs) {
        return nowNs - dueNs >= 0;
    }
}
