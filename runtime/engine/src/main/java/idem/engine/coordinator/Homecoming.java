package idem.engine.coordinator;

import idem.engine.checkpoint.Layer;
import idem.engine.ports.BlobRef;
import idem.engine.ports.Member;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Knows which checkpoints are on nodes that are away, and notices that nodes are coming back to a run that lacks them. Each batch would
 * begin a recovery, and the first few would be given all the shards. They would replay for minutes what the others, who are a moment
 * behind them, still have. The coordinator calls it under its own lock.
 */
final class Homecoming {
    /** Nodes that are back from a cut are revived in batches, under a second apart. */
    private static final long MOST_GAP_NS = 2_000_000_000L;

    /** About what it takes to start every shard again twice, first without a checkpoint and then from it. */
    private static final long RESTARTS_NS = 3_000_000_000L;

    private static final long LARGE_CLUSTERS_RESTARTS_NS = 12_000_000_000L;
    private static final long MOST_PATIENCE_NS = 10_000_000_000L;

    private final NodePool pool;

    /** Each disk counts once, so a node that comes and goes can't make it last. */
    private final Set<Integer> arrivedDisks = new HashSet<>();

    private Set<Integer> liveNodes = Set.of();
    private Function<String, List<Integer>> repairedCopies = _ -> List.of();
    private OptionalLong givingUpNs = OptionalLong.empty();
    private boolean isExpected;
    private long arrivedNs;

    Homecoming(NodePool pool) {
        this.pool = pool;
    }

    void setRepairedCopies(Function<String, List<Integer>> disksByHash) {
        repairedCopies = disksByHash;
    }

    /** Hears that the pool's live nodes have changed. A new leader can't know how lately they came. */
    void seeMembers(long nowNs) {
        if (!isRecent(nowNs)) {
            arrivedDisks.clear();
        }
        for (Member member : pool.live()) {
            if (liveNodes.isEmpty() || (!liveNodes.contains(member.node()) && arrivedDisks.add(member.disk()))) {
                arrivedNs = nowNs;
            }
        }
        liveNodes = pool.live().stream().map(Member::node).collect(Collectors.toSet());
    }

    /** Hears that the run can't go on until some nodes are back. */
    void expect() {
        isExpected = true;
    }

    /** Hears that the run has all its owners. */
    void end() {
        isExpected = false;
    }

    /** Hears that the run has gone on to another commit, so that the next lack of holders gets a wait of its own. */
    void renewPatience() {
        givingUpNs = OptionalLong.empty();
    }

    /**
     * Says whether to wait a little longer for a checkpoint's holders. If they are back by then, the other shards keep what they have done
     * since the commit, and the lost ones may too. So the wait is as long as going back would cost even if they did return.
     */
    boolean isWorthWaiting(long uncommittedNs, long committedNs, long nowNs) {
        if (givingUpNs.isEmpty()) {
            long restartsNs = pool.isLarge() ? LARGE_CLUSTERS_RESTARTS_NS : RESTARTS_NS;
            givingUpNs = OptionalLong.of(
                    nowNs + Math.min(MOST_PATIENCE_NS, uncommittedNs + Math.min(committedNs, restartsNs)));
        }
        return nowNs - givingUpNs.getAsLong() < 0;
    }

    /** Says whether nodes have just come, and others may be about to. */
    boolean areMoreComing(long nowNs) {
        return isRecent(nowNs) && pool.expectsNodes();
    }

    /** Says whether nodes that the run has been waiting for are still coming. */
    boolean isUnderWay(EpochContext now, long nowNs) {
        isExpected &= isRecent(nowNs);
        return isExpected || (isRecent(nowNs) && isRestarting(now));
    }

    /** Lists the holders of those layers of lost shards that can't be had. Only a standby could start such a shard. */
    List<Integer> holdersAwaited(EpochContext now) {
        return holdersAwaited(
                now,
                IntStream.range(0, now.nodes().length)
                        .filter(shard -> !pool.isLive(now.nodes()[shard]))
                        .mapToObj(shard -> now.execution().shards().get(shard).checkpoint()));
    }

    /** Lists the holders of those layers of some checkpoints that no live node has. */
    List<Integer> holdersAwaited(EpochContext now, Stream<List<Layer>> checkpoints) {
        Set<Integer> present = new HashSet<>(NodePool.disksOf(pool.hosts()));
        if (isRestarting(now)) {
            pool.live().stream()
                    .filter(member -> !isBack(member, now))
                    .forEach(member -> present.remove(member.disk()));
        }
        return checkpoints
                .flatMap(List::stream)
                .filter(layer -> !layer.isInitial())
                .map(Layer::blob)
                .filter(blob -> Collections.disjoint(present, blob.holders())
                        && Collections.disjoint(present, repairedCopies.apply(blob.sha256())))
                .map(BlobRef::holders)
                .flatMap(List::stream)
                .distinct()
                .sorted()
                .toList();
    }

    /** After a power cut the owners count as live until they have restarted or been suspected, but none of them has reported. */
    private boolean isRestarting(EpochContext now) {
        Set<Integer> owners = now.epoch().owners();
        long heard = owners.stream().filter(pool::hasHeard).count();
        long restarted = pool.live().stream()
                .filter(member -> succeedsOwner(member, now))
                .count();
        return pool.isLarge() && restarted > 0 && 2 * heard < owners.size() && heard + restarted < owners.size();
    }

    private boolean isBack(Member member, EpochContext now) {
        return pool.hasHeard(member.node()) || succeedsOwner(member, now);
    }

    private static boolean succeedsOwner(Member member, EpochContext now) {
        return member.former() != member.node() && now.epoch().isOwner(member.former());
    }

    private boolean isRecent(long nowNs) {
        return nowNs - arrivedNs < MOST_GAP_NS;
    }
}
