package idem.engine.run;

import idem.engine.checkpoint.Layer;
import idem.verifier.stored.Tag;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The part of a run's state that changes from epoch to epoch.
 *
 * @param epoch the open one
 * @param committed the latest that was committed, or 0
 * @param slackWords if the committed checkpoints show a stall, the least by which the senders that they hold back may
 *     overrun their credit; otherwise 0
 * @param ended whether the committed checkpoints are the final ones
 * @param recoveries how many times shards were started again because of a loss
 * @param rollbacks how many shards that affected, in all
 * @param ranMs about how long it would take to compute the committed checkpoints again
 */
public record ExecutionState(
        @Tag(1) int epoch,
        @Tag(2) int committed,
        @Tag(3) long slackWords,
        @Tag(4) boolean ended,
        @Tag(5) int recoveries,
        @Tag(6) long rollbacks,
        @Tag(7) long ranMs,
        @Tag(8) List<ShardRecord> shards) {
    /** That of every shard once it has been placed, since a run's first epoch has no owners. */
    public static final int FIRST_INCARNATION = 2;

    public static final long LEAST_SLACK_WORDS = 1 << 15;

    static ExecutionState unplaced(int shards) {
        return new ExecutionState(
                1, 0, 0, false, 0, 0, 0, Collections.nCopies(shards, new ShardRecord(Owner.NOBODY, List.of())));
    }

    /** Says whether a coordinator has ever placed the run. */
    public boolean hasBegun() {
        return epoch > 1;
    }

    /** Lists the owners' nodes, by shard. */
    public int[] nodes() {
        return shards.stream().mapToInt(shard -> shard.owner().node()).toArray();
    }

    /** Says whether there is such a shard, and that copy of it is not fenced off. */
    public boolean isCurrent(int shard, int incarnation) {
        return shard >= 0 && shard < shards.size() && shards.get(shard).owner().incarnation() == incarnation;
    }

    ExecutionState reassign(RunCommand.Reassign command) {
        boolean afresh = command.cause() == RunCommand.Cause.LOST_CHECKPOINT;
        if (command.epoch() != epoch || (afresh && command.moves().size() != shards.size())) {
            return this;
        }
        List<ShardRecord> next = new ArrayList<>(shards);
        for (RunCommand.Move move : command.moves()) {
            List<Layer> checkpoint =
                    afresh ? List.of() : shards.get(move.shard()).checkpoint();
            next.set(move.shard(), new ShardRecord(new Owner(move.node(), epoch + 1), checkpoint));
        }
        long lost = command.moves().size() - command.count(RunCommand.Cause.PLACEMENT);
        return new ExecutionState(
                epoch + 1,
                committed,
                slackWords,
                ended && !afresh,
                recoveries + (lost > 0 ? 1 : 0),
                rollbacks + lost,
                afresh ? 0 : ranMs,
                next);
    }

    ExecutionState commit(RunCommand.Commit command) {
        if (command.epoch() != epoch) {
            return this;
        }
        List<ShardRecord> next = new ArrayList<>(shards.size());
        for (int shard = 0; shard < shards.size(); shard++) {
            ShardRecord before = shards.get(shard);
            next.add(new ShardRecord(before.owner(), command.layers().get(shard).on(before.checkpoint())));
        }
        long slack = command.verdict() == RunCommand.Verdict.STALLED ? LEAST_SLACK_WORDS : 0;
        boolean last = command.verdict() == RunCommand.Verdict.ENDED;
        return new ExecutionState(epoch + 1, epoch, slack, last, recoveries, rollbacks, ranMs + command.ranMs(), next);
    }

    /** It abandons the open epoch, so nothing that the former owners proposed can take effect. */
    ExecutionState withoutOwners() {
        List<ShardRecord> next = shards.stream()
                .map(shard -> new ShardRecord(Owner.NOBODY, shard.checkpoint()))
                .toList();
        return new ExecutionState(epoch + 1, committed, slackWords, ended, recoveries, rollbacks, ranMs, next);
    }

    ExecutionState withoutShards() {
        return new ExecutionState(epoch, committed, slackWords, ended, recoveries, rollbacks, ranMs, List.of());
    }
}
