package idem.engine.coordinator;

import java.util.HashMap;
import java.util.Map;

/**
 * Decides when a busy run takes its next checkpoints. Checkpoints hold the run up, but without
 * them a lost shard has more to replay.
 *
 * <p>A loss costs most just before a commit, when all is replayed since the snapshots of the commit before:
 *
 * <pre>
 * call     commit          call     commit
 *   |--took--|-----rest-----|--took--|
 *   |---------- replayed ------------|
 * </pre>
 *
 * So hosts keep saying how long a replay would take, and the call comes early enough for its commit to bound that. Only
 * checkpoints that are too dear for it come later. They take a tenth of the run at most, until losses make more of them pay.
 */
final class CheckpointScheduler {
    /** With about a second to find a loss and restore a shard, this keeps a recovery under three. */
    private static final long MOST_REPLAY_NS = 1_700_000_000;

    /** Where that is more, a replay may take as long as so many checkpoints hold the run up. */
    private static final long REPLAY_PER_STALL = 10;

    /** Enough to restore a shard and replay that much. */
    private static final long RECOVERY_NS = 2_500_000_000L;

    private static final long USUAL_LEAST_REST_NS = 1_500_000_000;

    /** With little to replay, a rest is so many times the checkpoints' stall, within limits set by the time they took. */
    private static final long RESTS_PER_STALL = 40;

    private static final long FEWEST_RESTS_PER_CHECKPOINT = 3;
    private static final long MOST_RESTS_PER_CHECKPOINT = 20;

    /** With much to replay, a rest may shrink to the first of these, and with frequent losses to the second. */
    private static final long CALM_RESTS_PER_STALL = 9;

    private static final long LEAST_RESTS_PER_STALL = 3;

    /** What is expected until a loss has been seen. */
    private static final double FIRST_LOSS_GAP_NS = 3600e9;

    /** Each round of a run with hubs waits for every node, and so for the slowest of their checkpoints, which no host can see. */
    private static final long LEAST_REST_WITH_HUBS_NS = 6_000_000_000L;

    private static final long MOST_REPLAY_WITH_HUBS_NS = 3 * MOST_REPLAY_NS;

    private final long beganNs;
    private final Map<Integer, Long> replayDueNsByNode = new HashMap<>();

    private boolean hasHubs;
    private long earliestWithHubsNs;
    private long calledNs;
    private long committedCallNs;
    private long tookNs;
    private long stallNs;
    private long earliestNs;
    private long latestNs;
    private boolean putOff;

    /** The mean time between losses, in which the latest count most. */
    private double lossGapNs = FIRST_LOSS_GAP_NS;

    private long lostNs;

    CheckpointScheduler(long nowNs) {
        beganNs = nowNs;
        earliestWithHubsNs = nowNs + LEAST_REST_WITH_HUBS_NS;
        calledNs = nowNs;
        committedCallNs = nowNs;
        lostNs = nowNs - RECOVERY_NS;
        earliestNs = nowNs + USUAL_LEAST_REST_NS;
        latestNs = earliestNs;
    }

    /** Hears whether the run is so large that some of its hubs have machines to themselves. */
    void setHasHubs(boolean dedicated) {
        hasHubs = dedicated;
    }

    void called(long nowNs) {
        calledNs = nowNs;
    }

    /**
     * Hears that all the checkpoints are stored. They held the run up for the longest snapshot, or, where cores are
     * scarce, for all the time that they took. Sizes say little: on a small machine most of that goes on packets, files
     * and code that is run too seldom to be compiled.
     *
     * @param busiestNode the share of its cores that the busiest node's shards had used
     */
    void completed(long nowNs, long longestSnapshotNs, double busiestNode) {
        tookNs = nowNs - calledNs;
        committedCallNs = calledNs;
        earliestWithHubsNs = nowNs + LEAST_REST_WITH_HUBS_NS;
        putOff = false;
        replayDueNsByNode.clear();
        stallNs = Math.max(longestSnapshotNs, (long) (busiestNode * (double) tookNs));
        // Shards that wait for each other wait again in a replay, which hosts can't see. But they leave cores idle.
        long thriftyRestNs = Math.clamp(
                RESTS_PER_STALL * stallNs, FEWEST_RESTS_PER_CHECKPOINT * tookNs, MOST_RESTS_PER_CHECKPOINT * tookNs);
        // Loads are measured from one checkpoint to the next, so the first few come sooner.
        long longestRestNs = Math.max(USUAL_LEAST_REST_NS, Math.min(thriftyRestNs, calledNs - beganNs));
        long leastRestNs = Math.min(LEAST_RESTS_PER_STALL * stallNs, Math.max(USUAL_LEAST_REST_NS, tookNs));
        earliestNs = nowNs + Math.min(leastRestNs, longestRestNs);
        latestNs = nowNs + longestRestNs;
    }

    /** Hears how long the replay would take if {@code node} were lost now, and expects that to grow as it has. */
    void heard(long nowNs, int node, long replayNs) {
        earliestWithHubsNs = replayNs > MOST_REPLAY_WITH_HUBS_NS ? nowNs : earliestWithHubsNs;
        double growth = Math.min(1, (double) replayNs / (double) Math.max(1, nowNs - committedCallNs));
        double dearReplayNs =
                Math.min((double) (REPLAY_PER_STALL * stallNs), growth * (double) youngsIntervalNs(nowNs));
        double leftNs = (Math.max(MOST_REPLAY_NS, dearReplayNs) - (double) replayNs) / growth - (double) tookNs;
        replayDueNsByNode.put(node, nowNs + (long) Math.min(leftNs, (double) (latestNs - nowNs)));
    }

    /**
     * Hears that shards were lost. A checkpoint would hold up their replay, and store all that was sent to them again.
     * But it is put off only once, or a series of faults could undo all progress.
     */
    void lost(long nowNs) {
        if (nowNs - lostNs >= RECOVERY_NS) {
            lossGapNs = 2 / (1 / lossGapNs + 1 / (double) (nowNs - lostNs));
            lostNs = nowNs;
        }
        if (!putOff) {
            putOff = true;
            earliestNs = nowNs + RECOVERY_NS;
        }
    }

    boolean isDue(long nowNs) {
        return nowNs - earliestNs >= 0
                && (!hasHubs || nowNs - earliestWithHubsNs >= 0)
                && nowNs - committedCallNs >= Math.min(tookNs + CALM_RESTS_PER_STALL * stallNs, youngsIntervalNs(nowNs))
                && (nowNs - latestNs >= 0 || replayDueNsByNode.values().stream().anyMatch(dueNs -> nowNs - dueNs >= 0));
    }

    /** Returns the time from one call to the next that loses least to stalls and replays together, by Young's formula. */
    private long youngsIntervalNs(long nowNs) {
        return (long) Math.sqrt(2 * Math.max(lossGapNs, (double) (nowNs - lostNs)) * (double) stallNs);
    }
}
