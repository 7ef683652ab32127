package idem.engine.coordinator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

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
 * checkpoints that are too dear for it come later, as the {@link CheckpointBudget} allows. They are dearer, and a replay is cheaper, while most nodes have tasks
 * to get on with.
 */
final class CheckpointScheduler {
    /** With about a second to find a loss and restore a shard, this keeps a recovery under three. */
    private static final long MOST_REPLAY_NS = 1_700_000_000;

    /** Enough to restore a shard and replay that much. */
    private static final long RECOVERY_NS = 2_500_000_000L;

    /** Three copies of a larger replay take a link seconds. */
    private static final long LARGE_REPLAY_BYTES = 128 << 20;

    /** A replay that takes longer is held up by something else than its bytes. */
    private static final long LARGE_REPLAY_NS = 10_000_000_000L;

    private static final long USUAL_LEAST_REST_NS = 1_500_000_000;

    /** With little to replay, a rest is so many times the checkpoints' stall, within limits set by the time they took. */
    private static final long RESTS_PER_STALL = 40;

    private static final long FEWEST_RESTS_PER_CHECKPOINT = 3;
    private static final long MOST_RESTS_PER_CHECKPOINT = 20;

    /** With much to replay, a rest may shrink to this. */
    private static final long LEAST_RESTS_PER_STALL = 3;

    /** Each round of a run with hubs waits for every node, and so for the slowest of their checkpoints, which no host can see. Nodes of many cores wait for their links instead. */
    private static final long LEAST_REST_WITH_HUBS_NS = 6_000_000_000L;

    private static final long MOST_REPLAY_WITH_HUBS_NS = 3 * MOST_REPLAY_NS;

    /**
     * Until hundreds of nodes have compiled a program, the slowest holds every round up, and would do so to a checkpoint too, while which no shard
     * can leave it. A node that has compiled the program soon replays the little that is done by then.
     */
    private static final long COLD_NS = 12_000_000_000L;

    private static final long ROUND_OF_MOVES_NS = 1_500_000_000;

    /** Few replays among hundreds take longer, and each second of waiting makes the next longer. */
    private static final long MOST_WAIT_FOR_AGREEMENT_NS = 3_000_000_000L;

    private final long beganNs;
    private final CheckpointBudget budget;
    private final Set<Integer> nodesAhead = new HashSet<>();
    private final Map<Integer, Long> replayDueNsByNode = new HashMap<>();

    private long warmNs;
    private long restWithHubsNs;
    private long restingSinceNs;

    /** Whether it saw the rest begin. */
    private boolean knowsOfRest;

    private boolean replayIsVeryLong;
    private long calledNs;
    private long committedCallNs;
    private long tookNs;
    private long mostTookNs = Long.MAX_VALUE;
    private long earliestNs;
    private long earliestWhileAheadNs;
    private long latestNs;
    private boolean putOff;
    private long replayedByNs;
    private OptionalLong waitingSinceNs = OptionalLong.empty();

    CheckpointScheduler(long nowNs) {
        beganNs = nowNs;
        budget = new CheckpointBudget(nowNs);
        warmNs = nowNs;
        restingSinceNs = nowNs;
        calledNs = nowNs;
        committedCallNs = nowNs;

        earliestNs = nowNs + USUAL_LEAST_REST_NS;
        earliestWhileAheadNs = earliestNs;
        latestNs = earliestNs;
        replayedByNs = nowNs;
    }

    /** Hears whether the run is so large that some of its hubs have machines to themselves. */
    void setHubs(boolean dedicated) {
        restWithHubsNs = dedicated ? LEAST_REST_WITH_HUBS_NS : 0;
    }

    /** Hears how large a new run's initial state is, for each of the cluster's cores. */
    void starts(long wiredBytesPerCore) {
        knowsOfRest = true;
        budget.expect(wiredBytesPerCore);
    }

    /** Hears that a run with hubs starts on hundreds of nodes, or that most of its shards start again, as after a power cut. */
    void startsAmongHundreds(long nowNs) {
        warmNs = nowNs + COLD_NS;
    }

    void called(long nowNs) {
        waitingSinceNs = OptionalLong.empty();
        calledNs = nowNs;
        mostTookNs = Long.MAX_VALUE;
    }

    long sinceCallNs(long nowNs) {
        return nowNs - calledNs;
    }

    /**
     * Hears that all the checkpoints are stored. They held the run up for the longest snapshot, or, where cores are
     * scarce, for all the time that they took. Sizes say little: on a small machine most of that goes on packets, files
     * and code that is run too seldom to be compiled.
     *
     * @param costNs as in {@link CheckpointBudget#observe}
     * @param busiestNode the share of its cores that the busiest node's shards had used
     */
    void completed(long nowNs, long longestSnapshotNs, long costNs, double busiestNode) {
        budget.observe(costNs);
        // Once a loss has met them, the checkpoints wait for its verdict and its recovery, which the next ones will
        // not.
        tookNs = Math.min(nowNs - calledNs, mostTookNs);
        committedCallNs = calledNs;
        restingSinceNs = nowNs;
        knowsOfRest = true;
        replayIsVeryLong = false;
        putOff = false;
        replayDueNsByNode.clear();
        nodesAhead.clear();
        long stallNs = Math.max(longestSnapshotNs, (long) (busiestNode * (double) tookNs));
        // Shards that wait for each other wait again in a replay, which hosts can't see. But they leave cores idle.
        long thriftyRestNs = Math.clamp(
                RESTS_PER_STALL * stallNs, FEWEST_RESTS_PER_CHECKPOINT * tookNs, MOST_RESTS_PER_CHECKPOINT * tookNs);
        // Loads are measured from one checkpoint to the next, so the first few come sooner.
        long longestRestNs = Math.max(USUAL_LEAST_REST_NS, Math.min(thriftyRestNs, calledNs - beganNs));
        long leastRestNs = Math.min(LEAST_RESTS_PER_STALL * stallNs, Math.max(USUAL_LEAST_REST_NS, tookNs));
        earliestNs = nowNs + Math.min(leastRestNs, longestRestNs);
        earliestWhileAheadNs = nowNs + Math.min(LEAST_RESTS_PER_STALL * stallNs, longestRestNs);
        latestNs = nowNs + longestRestNs;
    }

    /** Hears how long the replay would take if {@code node} were lost now, and expects that to grow as it has. */
    void heard(long nowNs, int node, long replayNs) {
        replayIsVeryLong |= replayNs > MOST_REPLAY_WITH_HUBS_NS;
        double growth = Math.min(1, (double) replayNs / (double) Math.max(1, nowNs - committedCallNs));
        long mostReplayNs = Math.max(MOST_REPLAY_NS, budget.toleratedReplayNs(nowNs, growth));
        double leftNs = (double) (mostReplayNs - replayNs) / growth - (double) tookNs;
        replayDueNsByNode.put(node, nowNs + (long) Math.min(leftNs, (double) (latestNs - nowNs)));
    }

    /** Hears how long ago a host heard of the last commit. A new leader would otherwise begin the rest again. */
    void heardOfAge(long nowNs, long ageNs) {
        if (!knowsOfRest && nowNs - ageNs - restingSinceNs < 0) {
            restingSinceNs = nowNs - ageNs;
        }
    }

    /** Hears that {@code node} has tasks which nobody awaits yet. */
    void heardAhead(int node) {
        nodesAhead.add(node);
    }

    /**
     * Hears that shards were lost. A checkpoint would hold up their replay, and store all that was sent to them again.
     * But it is put off only once, or a series of faults could undo all progress.
     */
    void lost(long nowNs) {
        budget.lost(nowNs);
        mostTookNs = Math.min(mostTookNs, Math.max(tookNs, nowNs - calledNs));
        replayedByNs = nowNs + LARGE_REPLAY_NS;
        if (!putOff) {
            putOff = true;
            earliestNs = nowNs + RECOVERY_NS;
        }
    }

    /**
     * Says whether even checkpoints that are due should wait for a replay of about this size. They could not commit before
     * it had arrived, and would have to store whatever came after its receivers' snapshots.
     */
    boolean yieldsToReplay(long bytes, long nowNs) {
        return bytes > LARGE_REPLAY_BYTES && nowNs - replayedByNs < 0;
    }

    /** Says whether a call that is due should wait for the replays of a large run with hubs, whose nodes' cores it would take from them. */
    boolean waitsForAgreement(long nowNs) {
        waitingSinceNs = OptionalLong.of(waitingSinceNs.orElse(nowNs));
        return nowNs - waitingSinceNs.getAsLong() < MOST_WAIT_FOR_AGREEMENT_NS;
    }

    /** Says whether a call would cut a round of moves among hundreds of nodes in two, and so stall the run twice. It never does soon after a commit. */
    boolean isImminent(long nowNs) {
        return nowNs - restingSinceNs >= LEAST_REST_WITH_HUBS_NS - ROUND_OF_MOVES_NS
                && isDue(nowNs + ROUND_OF_MOVES_NS);
    }

    boolean isDue(long nowNs) {
        boolean mostAreAhead = 2 * nodesAhead.size() > replayDueNsByNode.size();
        return nowNs - earliestNs >= 0
                && nowNs - warmNs >= 0
                && nowNs - committedCallNs >= budget.leastIntervalNs(nowNs)
                && (replayIsVeryLong || nowNs - restingSinceNs >= restWithHubsNs)
                && (!mostAreAhead || nowNs - earliestWhileAheadNs >= 0)
                && (nowNs - latestNs >= 0 || replayDueNsByNode.values().stream().anyMatch(dueNs -> nowNs - dueNs >= 0));
    }
}
