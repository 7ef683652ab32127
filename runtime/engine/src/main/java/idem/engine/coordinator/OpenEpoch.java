package idem.engine.coordinator;

import idem.engine.checkpoint.NewLayers;
import idem.engine.ports.Network;
import idem.engine.protocol.Direction;
import idem.engine.protocol.Report;
import idem.engine.protocol.TerminationCounts;
import idem.engine.protocol.UnfilledFutures;
import idem.engine.run.ExecutionState;
import idem.engine.run.RunCommand;
import idem.engine.run.ShardRecord;
import java.util.BitSet;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What the coordinator has heard in the open epoch. Losing it costs one round of reports. */
final class OpenEpoch {
    private final ExecutionState execution;
    private final Set<Integer> owners = new HashSet<>();
    private final BitSet ownerBits = new BitSet();
    private final Set<Integer> idle = new HashSet<>();
    private final Map<Integer, Report.Checkpoint> checkpoints = new TreeMap<>();
    private final Set<Integer> awaitingPins = new TreeSet<>();
    private final long participants;

    private boolean crowded;
    private boolean begun;

    OpenEpoch(ExecutionState execution) {
        this.execution = execution;
        execution.shards().forEach(shard -> owners.add(shard.owner().node()));
        owners.stream().filter(node -> node >= 0).forEach(ownerBits::set);
        participants = execution.shards().stream().filter(this::takesPart).count();
    }

    int number() {
        return execution.epoch();
    }

    Set<Integer> owners() {
        return owners;
    }

    boolean isOwner(int node) {
        return node >= 0 && ownerBits.get(node);
    }

    void hear(int node, Report.Status status, Network network) {
        if (status.epoch() != number() || !owners.contains(node)) {
            return;
        }
        if (status.idle()) {
            idle.add(node);
        } else {
            idle.remove(node);
        }
        crowded |= status.crowded();
        begun |= status.checkpointing();

        boolean wasSealed = isSealed();
        for (Report.Checkpoint checkpoint : status.checkpoints()) {
            // Reports can overtake each other.
            Report.Checkpoint latest =
                    checkpoints.merge(checkpoint.shard(), checkpoint, (old, next) -> old.awaitsPins() ? next : old);
            var _ = latest.awaitsPins() ? awaitingPins.add(latest.shard()) : awaitingPins.remove(latest.shard());
        }
        if (isSealed()) {
            tellOfPins(wasSealed ? Set.of(node) : owners, network);
        }
    }

    /** Says whether waiting for the usual time between checkpoints would only hold the run up. */
    boolean isUrgent() {
        return crowded || isIdle();
    }

    boolean isIdle() {
        return idle.size() == owners.size();
    }

    boolean isComplete() {
        return isSealed() && awaitingPins.isEmpty();
    }

    /** See {@link ExecutionState#checkpointEpoch}. */
    boolean isPartial() {
        return execution.checkpointEpoch() < number();
    }

    /** Says whether any host is known to have begun its checkpoints. */
    boolean hasBegunCheckpoints() {
        return begun || isPartial();
    }

    /** Says whether any shard that takes part in the checkpoints would be left in place by some moves. */
    boolean hasSurvivorsOf(List<RunCommand.Move> moves) {
        return moves.stream()
                        .filter(move -> takesPart(execution.shards().get(move.shard())))
                        .count()
                < participants;
    }

    /**
     * Says whether a layer that has been reported has since lost its last holder, or more than one. Repair knows only of committed
     * layers, so committing it could put a checkpoint that is lost in the place of one that is not.
     */
    boolean hasFrailLayer(Set<Integer> liveDisks) {
        return checkpoints.values().stream()
                .flatMap(checkpoint -> checkpoint.layer().layers().stream())
                .filter(layer -> layer.epoch() == execution.checkpointEpoch())
                .map(layer -> layer.blob().holders())
                .anyMatch(holders ->
                        holders.stream().filter(liveDisks::contains).count() < Math.max(1, holders.size() - 1));
    }

    /** Returns each shard's part in the commit of the complete epoch. */
    List<NewLayers> layers() {
        return IntStream.range(0, execution.shards().size())
                .mapToObj(shard -> takesPart(execution.shards().get(shard))
                        ? Objects.requireNonNull(checkpoints.get(shard)).layer()
                        : new NewLayers(execution.shards().get(shard).checkpoint(), 0))
                .toList();
    }

    TerminationCounts census() {
        return checkpoints.values().stream()
                .map(Report.Checkpoint::census)
                .reduce(TerminationCounts.NOTHING, TerminationCounts::plus);
    }

    /** Says whether a value may be on its way to a shard that has named a future which it lacks. */
    boolean mayHaveValuesInFlight() {
        return !UnfilledFutures.areUnfilledAtHome(
                checkpoints.values().stream().map(Report.Checkpoint::unfilled).toList());
    }

    /** Returns the shares of their cores that the nodes' shards used. */
    DoubleSummaryStatistics busyShares(Map<Integer, Integer> coresByNode) {
        return perCore(coresByNode, checkpoint -> checkpoint.usage().load());
    }

    /** Estimates for how long the checkpoints took all the cores of the node that had most. */
    long costNs(Map<Integer, Integer> coresByNode) {
        return (long) perCore(coresByNode, CheckpointBudget::costNs).getMax();
    }

    long[] byShard(ToLongFunction<Report.Usage> measure) {
        return checkpoints.values().stream()
                .map(Report.Checkpoint::usage)
                .mapToLong(measure)
                .toArray();
    }

    long longestSnapshotNs() {
        return checkpoints.values().stream()
                .mapToLong(checkpoint -> checkpoint.usage().snapshotNs())
                .max()
                .orElse(0);
    }

    /** Sums up the complete epoch, for the log. */
    String describe(DoubleSummaryStatistics busy) {
        long bytes = checkpoints.values().stream()
                .mapToLong(checkpoint -> checkpoint.layer().bytes())
                .sum();
        return String.format(
                Locale.ROOT,
                "epoch %d stored %d KiB, with snapshots of up to %d ms; nodes were busy %.2f to %.2f of the time, %.2f on"
                        + " average",
                number(),
                bytes >> 10,
                longestSnapshotNs() / 1_000_000,
                busy.getMin(),
                busy.getMax(),
                busy.getAverage());
    }

    private DoubleSummaryStatistics perCore(
            Map<Integer, Integer> coresByNode, ToDoubleFunction<Report.Checkpoint> measure) {
        Map<Integer, Double> shares = new HashMap<>();
        for (Report.Checkpoint checkpoint : checkpoints.values()) {
            int node = execution.shards().get(checkpoint.shard()).owner().node();
            shares.merge(node, measure.applyAsDouble(checkpoint) / coresByNode.getOrDefault(node, 1), Double::sum);
        }
        return shares.values().stream().mapToDouble(each -> each).summaryStatistics();
    }

    private boolean takesPart(ShardRecord shard) {
        return shard.owner().incarnation() <= execution.checkpointEpoch();
    }

    private boolean isSealed() {
        return checkpoints.size() == participants;
    }

    /** A host that misses this goes on reporting that it waits, and is told again. */
    private void tellOfPins(Set<Integer> nodes, Network network) {
        Map<Integer, List<Integer>> shardsByNode = awaitingPins.stream()
                .collect(Collectors.groupingBy(
                        shard -> execution.shards().get(shard).owner().node(), TreeMap::new, Collectors.toList()));
        shardsByNode.keySet().retainAll(nodes);
        shardsByNode.forEach(
                (node, shards) -> network.toHost(node, new Direction.PinsArrived(number(), shards).toPacket()));
    }
}
