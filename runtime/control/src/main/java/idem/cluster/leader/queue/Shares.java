package idem.cluster.leader.queue;

import idem.cluster.leader.queue.Allotments.Tenant;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.QueueTicket;
import idem.cluster.ledger.RunRecord;
import idem.cluster.protocol.RunShare;
import idem.engine.run.RunState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Gives each run that has left the queue its {@link Weights weight} and its {@link Allotments nodes}. */
final class Shares {
    /** A run is left this many times the cores that it has ever wanted at once, since it would lose more by waiting for them. */
    private static final int CORES_TO_SPARE = 3;

    /** And nodes enough that its state takes this share of their heaps. */
    private static final double STATE_PER_HEAP = 0.125;

    /** By then a run has probably shown how many cores it can use. */
    private static final long SHOWN_MS = 15_000;

    private final Allotments allotments = new Allotments();

    /** A trial keeps the nodes on which it began. */
    private final Map<Long, Set<Integer>> nodesOfTrials = new HashMap<>();

    private Set<Long> misplaced = Set.of();

    /** Lists the runs that have shards on other runs' nodes, and should be placed again. */
    Set<Long> misplaced() {
        return misplaced;
    }

    /**
     * @param running the earliest first
     * @param live the nodes for ordinary runs
     * @param usable those of them that may be allotted
     */
    Map<Long, RunShare> review(
            List<Claim> running,
            LongFunction<WatchedRun> watched,
            List<NodeRecord> live,
            List<NodeRecord> usable,
            long nowMs) {
        Map<Long, Integer> weights = Weights.of(running);
        Map<Integer, Integer> disksByNode = live.stream().collect(Collectors.toMap(NodeRecord::node, NodeRecord::disk));
        Set<String> builds = live.stream().map(node -> node.who().build()).collect(Collectors.toSet());
        // A run whose state would not fit its part of the heaps keeps them all.
        long inTurn = running.stream()
                .filter(claim -> claim.isOn(QueueTicket.Terms.REGULAR))
                .count();
        List<Claim> confinable = running.stream()
                .filter(claim -> mayBeConfined(watched.apply(claim.id()).run(), builds))
                .filter(claim -> claim.heapPercent() * inTurn <= Scheduler.ROOMY_HEAP_PERCENT)
                .toList();
        List<Claim> regular = confinable.stream()
                .filter(claim ->
                        claim.isOn(QueueTicket.Terms.REGULAR) && !claim.need().isShort())
                .toList();
        Map<Long, Integer> weightsOfRegular = Weights.of(regular);
        double coresPerNode =
                usable.stream().mapToInt(node -> node.who().cores()).average().orElse(1);
        List<Tenant> tenants = new ArrayList<>();
        Set<Integer> hubs = new HashSet<>();
        for (Claim claim : regular) {
            WatchedRun seen = watched.apply(claim.id());
            RunState state = seen.run().state();
            tenants.add(new Tenant(
                    claim.id(),
                    weightsOfRegular.getOrDefault(claim.id(), 1),
                    mostNodes(claim, seen, coresPerNode, usable.size()),
                    disksOf(IntStream.of(state.execution().nodes()), disksByNode)));
            hubs.addAll(disksOf(IntStream.of(state.line().dedicated()).map(state::ownerOf), disksByNode));
        }
        List<Integer> nodes = usable.stream().map(NodeRecord::disk).toList();
        allotments.review(tenants, nodes, nowMs);
        keepTrialsOff(hubs, confinable, nodes);

        Map<Long, RunShare> shares = new HashMap<>();
        weights.forEach((run, weight) ->
                shares.put(run, new RunShare(weight, nodesOfTrials.getOrDefault(run, allotments.of(run)))));
        Set<Integer> allottable = Set.copyOf(nodes);
        // While more runs may be about to join, they share nodes, so that each is placed again only once.
        boolean isFinal = allotments.isSteady(nowMs)
                && confinable.stream()
                        .noneMatch(claim -> claim.isOn(QueueTicket.Terms.TRIAL)
                                && !claim.need().isShort());
        misplaced = tenants.stream()
                .filter(_ -> isFinal)
                .filter(run -> run.owners().stream()
                        .anyMatch(disk -> allottable.contains(disk)
                                && !Objects.requireNonNull(shares.get(run.run()))
                                        .includes(disk)))
                .map(Tenant::run)
                .collect(Collectors.toSet());
        return shares;
    }

    private void keepTrialsOff(Set<Integer> hubs, List<Claim> confinable, List<Integer> nodes) {
        List<Long> trials = confinable.stream()
                .filter(claim -> claim.isOn(QueueTicket.Terms.TRIAL))
                .map(Claim::id)
                .toList();
        nodesOfTrials.keySet().retainAll(trials);
        // One that has lost all its nodes must get others.
        nodesOfTrials.values().removeIf(own -> !own.isEmpty() && nodes.stream().noneMatch(own::contains));
        boolean canSpareHubs = !hubs.isEmpty() && nodes.size() >= Scheduler.NODES_TO_RUN_APART * hubs.size();
        for (long run : trials) {
            nodesOfTrials.computeIfAbsent(
                    run,
                    _ -> canSpareHubs
                            ? nodes.stream()
                                    .filter(disk -> !hubs.contains(disk))
                                    .collect(Collectors.toSet())
                            : Set.of());
        }
    }

    /** A run may use every node if it has been short of memory, has a twin, may find remembered tasks anywhere, or meets an upgrade. */
    private static boolean mayBeConfined(RunRecord run, Set<String> builds) {
        return !run.ticket().isHungry()
                && !run.needsTwin()
                && !run.origin().booking().reuse().isGranted()
                && builds.equals(Set.of(run.origin().buildId()));
    }

    private static int mostNodes(Claim claim, WatchedRun seen, double coresPerNode, int nodes) {
        if (seen.run().state().execution().ranMs() < SHOWN_MS || seen.peakCores() == 0) {
            return nodes;
        }
        double cores = Math.max(claim.need().cores(), seen.peakCores());
        return (int) Math.ceil(
                Math.max(CORES_TO_SPARE * cores / coresPerNode, nodes * claim.heapPercent() / 100.0 / STATE_PER_HEAP));
    }

    private static Set<Integer> disksOf(IntStream nodes, Map<Integer, Integer> disksByNode) {
        return nodes.mapToObj(disksByNode::get).filter(Objects::nonNull).collect(Collectors.toSet());
    }
}
