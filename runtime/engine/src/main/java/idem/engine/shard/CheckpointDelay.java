package idem.engine.shard;

/**
 * Has a shard that mostly receives take its checkpoint later than its senders do. It need not store what they send after
 * theirs, so it waits until it has served most of what came before. The timing can cost bytes, but never safety. See
 * journal/staggered-checkpoints.md.
 */
final class CheckpointDelay {
    /** A lost sender has this much more to replay. */
    private static final long LONGEST_NS = 1_000_000_000;

    /** Senders that are silent for so long may be waiting for the commit. */
    private static final long LONGEST_IDLE_NS = 100_000_000;

    /** Whatever a shard sends while it waits must be stored, so it must have been receiving this many times as much. */
    private static final int LEAST_INFLOW_RATIO = 4;

    /** Queues that hold more than this part of what has lately come are being filled, and will not drain soon. */
    private static final int LEAST_TURNOVER = 2;

    /** The wait ends when this part is left of what there was to store, or this part of the shard's budget for queues. */
    private static final int REST_DIVISOR = 8;

    private static final int BUDGET_DIVISOR = 64;

    private final ShardParts parts;
    private int epoch;
    private boolean waiting;
    private long calledNs;
    private long acceptableBytes;
    private long expiringParcels;
    private long activity;
    private long activeNs;

    CheckpointDelay(ShardParts parts) {
        this.parts = parts;
    }

    /** Says whether the checkpoint of that epoch has been called for, and was put off at the last review. */
    boolean isWaitingIn(int openEpoch) {
        return waiting && epoch == openEpoch;
    }

    /** Decides whether a checkpoint that has been called for is to wait. Once it is not, it never is again. */
    void review(int openEpoch, boolean nodeLacksRoom, long nowNs, long activityNow) {
        long bytesToStore = parts.post.bytesToStore(openEpoch);
        if (openEpoch != epoch || activityNow != activity) {
            activity = activityNow;
            activeNs = nowNs;
        }
        if (openEpoch != epoch) {
            epoch = openEpoch;
            calledNs = nowNs;
            acceptableBytes =
                    Math.max(bytesToStore / REST_DIVISOR, parts.world.tuning().queueBytes() / BUDGET_DIVISOR);
            expiringParcels = parts.subscriptions.expiringParcels();
            waiting = true;
        }
        waiting &= bytesToStore > acceptableBytes
                && parts.links.receivedBytes() > LEAST_INFLOW_RATIO * parts.links.sentBytes()
                && parts.links.receivedBytes() > LEAST_TURNOVER * bytesToStore
                && !nodeLacksRoom
                && nowNs - calledNs < LONGEST_NS
                && nowNs - activeNs < LONGEST_IDLE_NS
                && parts.subscriptions.expiringParcels() == expiringParcels;
    }
}
