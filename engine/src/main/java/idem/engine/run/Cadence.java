package idem.engine.run;

/**
 * Decides when a busy run takes its next checkpoints. They hold the run up, but without them a lost shard has more to
 * replay, and no shard can move.
 *
 * <p>What they cost is taken to be how long they took. Sizes say little: on a small machine most of it goes on packets,
 * files and code that is run too seldom to be compiled.
 */
final class Cadence {
    private static final long LEAST_REST_NS = 1_500_000_000;
    private static final long RESTS_PER_CHECKPOINT = 20;
    private static final long UNEVEN_RESTS_PER_CHECKPOINT = 4;
    private static final long MOST_REPLAY_NS = 1_500_000_000;

    private final long beganNs;
    private long calledNs;
    private long dueNs;

    Cadence(long nowNs) {
        beganNs = nowNs;
        calledNs = nowNs;
        // Shards are still starting before this, and losing them costs little.
        dueNs = nowNs + 2 * LEAST_REST_NS;
    }

    void called(long nowNs) {
        calledNs = nowNs;
    }

    /**
     * Hears that all the checkpoints are stored.
     *
     * @param busiest the share of a core that the busiest shard had used
     * @param uneven whether the load was so uneven that another chance to move shards is worth more than a long rest
     */
    void completed(long nowNs, double busiest, boolean uneven) {
        long tookNs = nowNs - calledNs;
        long affordableNs = Math.min((uneven ? UNEVEN_RESTS_PER_CHECKPOINT : RESTS_PER_CHECKPOINT) * tookNs, (long) (MOST_REPLAY_NS / busiest));
        // Loads are measured from one checkpoint to the next, so the first few come sooner.
        long restNs = Math.min(Math.max(tookNs, affordableNs), nowNs - beganNs);
        dueNs = nowNs + Math.max(LEAST_REST_NS, restNs);
    }

    boolean isDue(long nowNs) {
        return nowNs - dueNs >= 0;
    }
}
