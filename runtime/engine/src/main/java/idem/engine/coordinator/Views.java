package idem.engine.coordinator;

import idem.engine.placement.Dedication;
import idem.engine.ports.BlobRef;
import idem.engine.ports.Member;
import idem.engine.ports.Retention;
import idem.engine.protocol.Direction;
import idem.engine.protocol.NewOwners;
import idem.engine.run.ExecutionState;
import idem.engine.run.Owner;
import idem.engine.run.RunState;
import idem.engine.run.ShardRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Tailors the state of one epoch to each host, so that telling 1,000 hosts about a few moves stays cheap. */
final class Views {
    /** The coordinator takes at most about this many unhurried reports a second, whatever the size of the cluster. */
    private static final long REPORTS_PER_SECOND = 1000;

    private static final long LEAST_REPORT_GAP_NS = 20_000_000;
    private static final long CROWDS_GAP_NS = 200_000_000;
    private static final int GAPS_PER_ROUTINE_REPORT = 6;

    private final RunState state;
    private final List<Member> hosts;
    private final Direction.Intake intake;
    private final boolean replaysAgreed;
    private final int agreedEpoch;
    /** Filled when it is first needed, which it is not for a change of owners. */
    private final Map<Integer, Retention> retentionsByNode = new HashMap<>();

    private final long reportGapNs;
    private final List<Integer> dedicated;
    private final Supplier<List<Integer>> slow;
    private List<Integer> spared;

    private final Map<Integer, Changes> changesBySince = new HashMap<>();

    private record Changes(NewOwners owners, Map<Integer, List<Direction.Start>> startsByNode) {}

    Views(RunState state, NodePool pool, ResultCommitter results, Supplier<List<Integer>> slow) {
        this.state = state;
        intake = pool.intake();
        replaysAgreed = !results.awaitsReplays();
        agreedEpoch = results.agreedEpoch();
        hosts = pool.hosts();
        dedicated = Dedication.nodesOf(state.line(), state.execution().nodes(), pool.live());
        this.slow = slow;
        spared = latestSpared();
        reportGapNs = Math.max(LEAST_REPORT_GAP_NS, hosts.size() * 1_000_000_000L / REPORTS_PER_SECOND);
    }

    /** Returns how much later than in a small cluster a host's routine report falls due, and gets through to a busy leader. */
    long reportDelayNs() {
        return GAPS_PER_ROUTINE_REPORT * (reportGapNs - LEAST_REPORT_GAP_NS);
    }

    /** Returns for how long after an announcement the reports of a cluster of hundreds mostly date from before it. */
    long crossingNs() {
        return reportGapNs < CROWDS_GAP_NS ? 0 : 2 * reportGapNs;
    }

    List<Integer> dedicated() {
        return dedicated;
    }

    /** Which nodes are spared may change within an epoch, as when one that has no shards turns out to be slow. */
    void reviewSpared() {
        spared = latestSpared();
    }

    List<Integer> spared() {
        return spared;
    }

    private List<Integer> latestSpared() {
        return Stream.concat(dedicated.stream(), slow.get().stream()).distinct().toList();
    }

    Direction.View forHost(int node, int since, boolean checkpointWanted) {
        ExecutionState execution = state.execution();
        Changes changes = changesBySince.computeIfAbsent(since, this::changesSince);
        Direction.Follower own = forFollower(node, since, checkpointWanted);
        List<BlobRef> packs = since == 0 ? state.packs() : List.of();
        var standing = new Direction.Standing(
                execution.epoch(),
                execution.committed(),
                execution.checkpointEpoch(),
                checkpointWanted,
                execution.slackWords(),
                execution.ended(),
                replaysAgreed,
                agreedEpoch,
                reportGapNs);
        return new Direction.View(
                since, standing, changes.owners, own.starts(), intake, packs, own.retention(), spared);
    }

    Direction.Follower forFollower(int node, int since, boolean checkpointWanted) {
        ExecutionState execution = state.execution();
        // An abandoned epoch's layers must go before the next are stored, or they could leave no room for any commit.
        boolean followsAbandoned = checkpointWanted && execution.checkpointEpoch() > execution.committed() + 1;
        Retention retention =
                since <= execution.committed() || followsAbandoned ? retentionOf(node) : Retention.EVERYTHING;
        return new Direction.Follower(node, startsOf(node, since), retention);
    }

    boolean haveMostMovedSince(int since) {
        List<ShardRecord> shards = state.execution().shards();
        return 2
                        * shards.stream()
                                .filter(shard -> shard.owner().incarnation() > since)
                                .count()
                > shards.size();
    }

    List<Direction.Start> startsOf(int node, int since) {
        return changesBySince
                .computeIfAbsent(since, this::changesSince)
                .startsByNode
                .getOrDefault(node, List.of());
    }

    /** A host that joined during this epoch tidies its disk later. */
    private Retention retentionOf(int node) {
        if (retentionsByNode.isEmpty()) {
            Map<Integer, List<Long>> layersByDisk = layersByDisk(state.execution());
            for (Member host : hosts) {
                long[] inUse = layersByDisk.getOrDefault(host.disk(), List.of()).stream()
                        .mapToLong(key -> key)
                        .sorted()
                        .toArray();
                retentionsByNode.put(
                        host.node(), new Retention(state.execution().checkpointEpoch(), inUse));
            }
        }
        return retentionsByNode.getOrDefault(node, Retention.EVERYTHING);
    }

    private static Map<Integer, List<Long>> layersByDisk(ExecutionState execution) {
        Map<Integer, List<Long>> layers = new HashMap<>();
        execution.layersInUse().forEach(layer -> {
            long key = Retention.key(layer.epoch(), layer.blob().sha256());
            for (int disk : layer.blob().holders()) {
                layers.computeIfAbsent(disk, _ -> new ArrayList<>()).add(key);
            }
        });
        return layers;
    }

    private Changes changesSince(int since) {
        Map<Integer, List<Direction.Start>> startsByNode = new HashMap<>();
        List<ShardRecord> shards = state.execution().shards();
        for (int shard = 0; shard < shards.size(); shard++) {
            Owner owner = shards.get(shard).owner();
            if (owner.incarnation() > since) {
                startsByNode
                        .computeIfAbsent(owner.node(), _ -> new ArrayList<>())
                        .add(new Direction.Start(shard, shards.get(shard).checkpoint()));
            }
        }
        return new Changes(
                NewOwners.since(since, shards.stream().map(ShardRecord::owner).toList()), startsByNode);
    }
}
