package idem.engine.run;

import idem.engine.checkpoint.Layer;
import idem.verifier.stored.Tag;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
 * @param fallbacks at most two, of which the earlier is secured
 * @param mostOwners how many nodes it has run on at once
 * @param carriedFrom the earlier epoch whose checkpoints are still under way, or 0
 * @param shelved commits that the run has left, and may go on from after all, such as one whose holders are away; the furthest first
 */
public record ExecutionState(
        @Tag(1) int epoch,
        @Tag(2) int committed,
        @Tag(3) long slackWords,
        @Tag(4) boolean ended,
        @Tag(5) int recoveries,
        @Tag(6) long rollbacks,
        @Tag(7) long ranMs,
        @Tag(8) List<ShardRecord> shards,
        @Tag(9) List<Fallback> fallbacks,
        @Tag(10) int mostOwners,
        @Tag(11) int carriedFrom,
        @Tag(12) List<Fallback> shelved) {
    /** That of every shard once it has been placed, since a run's first epoch has no owners. */
    public static final int FIRST_INCARNATION = 2;

    public static final long LEAST_SLACK_WORDS = 1 << 15;

    /** That is enough for a commit, the fallback behind it, and what has been computed again. */
    private static final int MOST_SHELVED = 3;

    static ExecutionState unplaced(int shards) {
        return new ExecutionState(
                1,
                0,
                0,
                false,
                0,
                0,
                0,
                Collections.nCopies(shards, new ShardRecord(Owner.NOBODY, List.of())),
                List.of(),
                0,
                0,
                List.of());
    }

    /** Says whether a coordinator has ever placed the run. */
    public boolean hasBegun() {
        return epoch > 1;
    }

    /**
     * Returns the epoch of the checkpoints that the next commit will record. If that is not the open one, the commit is
     * <em>partial</em>: the shards that have got new owners since then take no part, and stay at their last checkpoints.
     */
    public int checkpointEpoch() {
        return carriedFrom == 0 ? epoch : carriedFrom;
    }

    /** Lists the owners' nodes, by shard. */
    public int[] nodes() {
        return shards.stream().mapToInt(shard -> shard.owner().node()).toArray();
    }

    /** Says whether there is such a shard, and that copy of it is not fenced off. */
    public boolean isCurrent(int shard, int incarnation) {
        return shard >= 0 && shard < shards.size() && shards.get(shard).owner().incarnation() == incarnation;
    }

    /** Lists the layers of the committed checkpoints, the fallbacks and the shelved commits, all of which the disks must keep. */
    public Stream<Layer> layersInUse() {
        return Stream.concat(
                        shards.stream().map(ShardRecord::checkpoint),
                        Stream.concat(fallbacks.stream(), shelved.stream())
                                .flatMap(kept -> kept.checkpoints().stream()))
                .flatMap(List::stream);
    }

    /** Returns what the run would go back to if it lost a committed checkpoint, unless that is its beginning. */
    public Optional<Fallback> nextFallback() {
        return otherFallbacks().stream().reduce((_, later) -> later);
    }

    ExecutionState reassign(RunCommand.Reassign command) {
        boolean rollback = command.cause() == RunCommand.Cause.LOST_CHECKPOINT;
        if (command.epoch() != epoch || (rollback && command.moves().size() != shards.size())) {
            return this;
        }
        RunCommand.Shelving shelving = Objects.requireNonNullElse(command.shelving(), RunCommand.Shelving.NONE);
        ExecutionState before = shelving.clears() ? withShelved(List.of()) : this;
        return (rollback ? before.rolledBack(command.afresh(), shelving) : before)
                .nextEpoch(command.moves(), command.carriesOver() ? checkpointEpoch() : 0);
    }

    ExecutionState commit(RunCommand.Commit command) {
        if (command.epoch() != epoch) {
            return this;
        }
        long slack = command.verdict() == RunCommand.Verdict.STALLED ? LEAST_SLACK_WORDS : 0;
        boolean last = command.verdict() == RunCommand.Verdict.ENDED;
        List<ShardRecord> next = shardsWith(
                shard -> command.layers().get(shard).on(shards.get(shard).checkpoint()));
        return new ExecutionState(
                        epoch,
                        epoch,
                        slack,
                        last,
                        recoveries,
                        rollbacks,
                        ranMs + command.ranMs(),
                        next,
                        fallbacks,
                        mostOwners,
                        0,
                        shelved)
                .nextEpoch(List.of(), 0);
    }

    ExecutionState beginFallback() {
        return with(
                shards,
                Stream.concat(fallbacks.stream().filter(Fallback::secured), Stream.of(latestCommit()))
                        .toList());
    }

    ExecutionState secureFallback(RunCommand.SecureFallback command) {
        return fallbacks.stream()
                .filter(kept -> kept.committed() == command.committed() && !kept.secured())
                .findAny()
                .map(kept -> with(shards, List.of(kept.securedOn(command.holders()))))
                .orElse(this);
    }

    /** It abandons the open epoch, so nothing that the former owners proposed can take effect. */
    ExecutionState withoutOwners() {
        List<ShardRecord> next = shards.stream()
                .map(shard -> new ShardRecord(Owner.NOBODY, shard.checkpoint()))
                .toList();
        return with(next, fallbacks).nextEpoch(List.of(), 0);
    }

    /** Goes back to the beginning, in so many unplaced shards. The epochs count on, which fences off all that came before. */
    ExecutionState restarted(int count) {
        return rolledBack(true, RunCommand.Shelving.NONE)
                .with(unplaced(count).shards, List.of())
                .nextEpoch(List.of(), 0);
    }

    ExecutionState withoutShards() {
        return with(List.of(), List.of()).withShelved(List.of());
    }

    private ExecutionState nextEpoch(List<RunCommand.Move> moves, int nextCarriedFrom) {
        List<ShardRecord> next = new ArrayList<>(shards);
        for (RunCommand.Move move : moves) {
            ShardRecord before = shards.get(move.shard());
            int since =
                    move.cause() == RunCommand.Cause.HANDOVER ? before.owner().since() : epoch + 1;
            next.set(move.shard(), new ShardRecord(new Owner(move.node(), epoch + 1, since), before.checkpoint()));
        }
        long lost = moves.stream()
                .filter(move -> move.cause().compareTo(RunCommand.Cause.PLACEMENT) > 0)
                .count();
        int owners = (int)
                next.stream().map(shard -> shard.owner().node()).distinct().count();
        return new ExecutionState(
                epoch + 1,
                committed,
                slackWords,
                ended,
                recoveries + (lost > 0 ? 1 : 0),
                rollbacks + lost,
                ranMs,
                next,
                fallbacks,
                Math.max(mostOwners, owners),
                nextCarriedFrom,
                shelved);
    }

    /** Going to another commit counts as committing it now, which rules out every interim checkpoint from before. */
    private ExecutionState rolledBack(boolean afresh, RunCommand.Shelving shelving) {
        Fallback target = afresh
                ? null
                : shelved.stream()
                        .filter(kept -> kept.committed() == shelving.resumes())
                        .findAny()
                        .or(this::nextFallback)
                        .orElse(null);
        List<Fallback> nextShelved = afresh ? List.of() : shelvedAfter(shelving);
        return target == null
                ? new ExecutionState(
                        epoch,
                        committed,
                        slackWords,
                        false,
                        recoveries,
                        rollbacks,
                        0,
                        shardsWith(_ -> List.of()),
                        List.of(),
                        mostOwners,
                        0,
                        nextShelved)
                : new ExecutionState(
                        epoch,
                        epoch,
                        0,
                        false,
                        recoveries,
                        rollbacks,
                        target.ranMs(),
                        shardsWith(target.checkpoints()::get),
                        target.ranMs() > ranMs ? fallbacks : otherFallbacks(),
                        mostOwners,
                        0,
                        nextShelved);
    }

    private List<Fallback> shelvedAfter(RunCommand.Shelving shelving) {
        boolean adds = shelving.adds() && latestCommit().blobs().findAny().isPresent();
        return Stream.concat(shelved.stream(), adds ? Stream.of(latestCommit()) : Stream.empty())
                .filter(kept -> kept.committed() != shelving.resumes())
                .sorted(Comparator.comparingLong(Fallback::ranMs).reversed())
                .limit(MOST_SHELVED)
                .toList();
    }

    private Fallback latestCommit() {
        return new Fallback(committed, ranMs, checkpoints(), false);
    }

    /** Leaves out one that is the same as the committed checkpoints, and so would be lost with them. */
    private List<Fallback> otherFallbacks() {
        return fallbacks.stream()
                .filter(kept -> kept.ranMs() != ranMs || !kept.checkpoints().equals(checkpoints()))
                .toList();
    }

    private List<List<Layer>> checkpoints() {
        return shards.stream().map(ShardRecord::checkpoint).toList();
    }

    private List<ShardRecord> shardsWith(IntFunction<List<Layer>> checkpointOf) {
        return IntStream.range(0, shards.size())
                .mapToObj(shard -> new ShardRecord(shards.get(shard).owner(), checkpointOf.apply(shard)))
                .toList();
    }

    private ExecutionState with(List<ShardRecord> nextShards, List<Fallback> nextFallbacks) {
        return with(nextShards, nextFallbacks, shelved);
    }

    private ExecutionState withShelved(List<Fallback> nextShelved) {
        return with(shards, fallbacks, nextShelved);
    }

    private ExecutionState with(
            List<ShardRecord> nextShards, List<Fallback> nextFallbacks, List<Fallback> nextShelved) {
        return new ExecutionState(
                epoch,
                committed,
                slackWords,
                ended,
                recoveries,
                rollbacks,
                ranMs,
                nextShards,
                nextFallbacks,
                mostOwners,
                carriedFrom,
                nextShelved);
    }
}
