package idem.engine.placement;

import static idem.engine.placement.PlacementProblem.NOWHERE;
import static java.util.function.Predicate.not;

import idem.engine.partition.PlacementOrder;
import idem.engine.ports.ClusterScale;
import idem.engine.ports.Effort;
import idem.engine.ports.Member;
import idem.engine.trace.ResultTrace;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Turns what one run's hosts report into forecasts for the {@link Placer}. It takes {@code owners} as a node's number for
 * each shard, and answers with the new node of each shard that should move. A new leader learns it all again in seconds.
 */
public final class Rebalancer {
    private static final System.Logger LOG = System.getLogger(Rebalancer.class.getName());

    /** The time between two measurements, and between two searches. After moves, a search waits for twice as long. */
    private static final long ROUND_NS = 1_000_000_000;

    /** A search looks at every shard, and the hosts of a large cluster take this long to report again. */
    private static final long SEARCH_GAP_NS_PER_NODE = 4_000_000;

    /** A run that has published nothing by then may do so only at its end. */
    private static final long FIRST_RESULT_NS = 10_000_000_000L;

    /** The share of its time for which a run waits is known no better than this. */
    private static final double WAITING_DOUBT = 0.1;

    /** What no batch accounts for is not the network's doing. */
    private static final double MOST_WAIT_SECONDS = 0.05;

    /** For this long after a node has gone or come back, a run may be idle because paths are still being found. */
    private static final long UNSTEADY_NS = 10_000_000_000L;

    /** A run on one node can't show what crossing would cost it. So that fades, until it tries again. */
    private static final double WAIT_KEPT_PER_ROUND = 0.98;

    /** One that starts there has never shown it. This is a hop between busy nodes, so turns that take longer are soon spread. */
    private static final double FIRST_WAIT_SECONDS = 0.005;

    /** If all shards had successors, a busy run would send twice the bytes. So only those that are dearest to lose get one. */
    private static final int SHARDS_PER_GUARDED = 16;

    private static final int LEAST_GUARDED = 8;

    /** Roughly, for comparing what shards would cost to replay and to fetch. */
    private static final double SECONDS_PER_EPOCH = 4;

    private static final double FETCH_SECONDS_PER_BYTE = 20e-9;

    private final PlacementOrder line;
    private final Effort effort;
    private final long createdNs;
    private final LoadEstimator loads;
    private final Bottlenecks bottlenecks;
    private final MoveDamper damper;
    private final Reserves reserves;
    private final Returns returns;
    private final Traffic[] traffic;
    private final long[] stateBytes;
    private final long[] waitingBytes;
    private final double[] stallSeconds;
    private final Map<Integer, Long> roomBytesByNode = new HashMap<>();
    private final List<LoadEstimator.Sample> unmeasured = new ArrayList<>();

    /** The nodes that have run some of the shards, and so have compiled the program. */
    private final BitSet warm = new BitSet();

    private boolean isLarge;
    private int[] lastOwners = {};
    private long measuredNs;
    private long searchDueNs;
    private long steadyAtNs;
    private double waitSeconds;
    private boolean hasPutDrainOff;
    private boolean sized;
    private boolean outgrewNode;

    public Rebalancer(PlacementOrder line, int shards, List<Member> members, ClusterScale scale, long nowNs) {
        this(line, shards, members, scale, new Effort(), nowNs);
    }

    public Rebalancer(
            PlacementOrder line, int shards, List<Member> members, ClusterScale scale, Effort effort, long nowNs) {
        this.effort = effort;
        this.line = line;
        createdNs = nowNs;
        loads = new LoadEstimator(shards);
        members.forEach(member -> loads.assumeWarm(member.node()));
        isLarge = scale.isLarge();
        bottlenecks = new Bottlenecks(isLarge);
        damper = new MoveDamper(willing(members), line.dedicated().length > 0, nowNs);
        returns = new Returns(members, nowNs);
        traffic = new Traffic[shards];
        Arrays.fill(traffic, Traffic.NONE);
        stateBytes = new long[shards];
        waitingBytes = new long[shards];
        stallSeconds = new double[shards];
        measuredNs = nowNs;
        steadyAtNs = nowNs;
        reserves = new Reserves(line, nowNs);
        waitSeconds = line.colocated().length == shards ? FIRST_WAIT_SECONDS : 0;
    }

    /** Hears how much state a node may be given, and what its shards have done. */
    public void hear(int node, long roomBytes, List<ShardLoad> shards, long nowNs) {
        roomBytesByNode.put(node, roomBytes);
        shards.forEach(load -> stallSeconds[load.shard()] = (double) load.moveStallNs() / 1e9);
        unmeasured.add(new LoadEstimator.Sample(node, shards));
        if (nowNs - measuredNs >= ROUND_NS) {
            measure(nowNs);
        }
    }

    /** Hears which nodes are live. Call it before each question. */
    public void hearLive(List<Member> members, long nowNs) {
        returns.see(members, nowNs);
    }

    public void hearScale(ClusterScale scale) {
        isLarge = scale.isLarge();
        bottlenecks.setAmongHundreds(isLarge);
    }

    /** Hears what a result waited for. */
    public void hear(ResultTrace trace) {
        bottlenecks.hear(trace);
    }

    /** Hears that a node has run some of the shards, though it may have lost them to a pause or a cut before this leader's time. */
    public void hearWarm(int node) {
        warm.set(node);
    }

    /** Hears how much memory each shard's state took at its checkpoint. */
    public void hearSizes(long[] bytesByShard) {
        System.arraycopy(bytesByShard, 0, stateBytes, 0, stateBytes.length);
        sized = true;
    }

    /** Hears how much of those sizes is for requests and tasks that were waiting. */
    public void hearQueues(long[] bytesByShard) {
        System.arraycopy(bytesByShard, 0, waitingBytes, 0, waitingBytes.length);
    }

    /** Hears that a node has been suspected, has returned, or waits for a commit. The stall that goes with that is no reason to gather. */
    public void hearOfFault(long nowNs) {
        steadyAtNs = nowNs + UNSTEADY_NS;
    }

    /** Places every shard by the shape of the graph alone. The same members always get the same shards. */
    public Map<Integer, Integer> deal(List<Member> members) {
        return deal(line, willing(members), _ -> 1);
    }

    private Map<Integer, Integer> deal(PlacementOrder order, List<Member> willing, IntToDoubleFunction slowness) {
        List<PlacementProblem.Node> nodes = willing.stream()
                .map(member ->
                        new PlacementProblem.Node(member.cores(), slowness.applyAsDouble(member.node()), 0, false))
                .toList();
        int[] nobody = IntStream.generate(() -> NOWHERE).limit(traffic.length).toArray();
        return moves(nobody, Placer.deal(order, traffic.length, nodes), willing);
    }

    /** As {@link #start(List, int, double)}, for a run that has the nodes to itself. */
    public Map<Integer, Integer> start(List<Member> members, int lot) {
        return start(members, lot, 0);
    }

    /**
     * Places a new run. Only here do its colocated shards share a node, do hubs get their own, and do slower nodes get less, so that {@link #deal} has room to give.
     *
     * @param lot chooses among the largest nodes, so that different runs seldom take the same one
     * @param turn how far round the ring of nodes the deal starts, from 0 to 1
     */
    public Map<Integer, Integer> start(List<Member> members, int lot, double turn) {
        List<Member> willing = willing(members);
        var ranking = new Ranking(willing);
        loads.hearSpeeds(willing, ranking);
        var dedication = new Dedication(line, willing.size());
        List<Member> candidates = new ArrayList<>(willing);
        Set<Integer> leftOut = isLarge ? reserves.atStart(willing, ranking) : Set.of();
        candidates.removeIf(member -> leftOut.contains(member.node()));
        Collections.rotate(candidates, (int) (turn * candidates.size()));
        PlacementOrder rest = dedication.withoutRoomIn(line);
        Map<Integer, Integer> nodes =
                dedication.deal(candidates, ranking, among -> deal(rest, among, loads::handicapOf));
        Collections.rotate(candidates, lot);
        Member largest = Collections.max(
                candidates, Comparator.comparingInt(Member::cores).thenComparing(member -> !member.voter()));
        IntStream.of(line.colocated()).forEach(shard -> nodes.put(shard, largest.node()));
        return nodes;
    }

    /**
     * Finds nodes for the shards whose owners are not among {@code members}. The run is waiting, so a shard goes to its
     * successor if it has one, and a node that has compiled nothing comes last.
     */
    public Map<Integer, Integer> house(int[] owners, List<Member> members, Map<Integer, Integer> successors) {
        List<Member> willing = willing(members);
        Map<Integer, Integer> moves = moves(owners, choose(owners, owners, willing, successors), willing);
        // Those of a node that should run nothing are in no hurry, and are left to improve.
        Set<Integer> present = members.stream().map(Member::node).collect(Collectors.toSet());
        moves.keySet().removeIf(shard -> present.contains(owners[shard]));
        returnToRestarted(moves, owners, willing);
        return moves;
    }

    /** Chooses where the shards that are {@code asking} should go if their nodes are lost, apart from each other and from the {@code known} successors. */
    public Map<Integer, Integer> successors(
            int[] owners, List<Member> members, Set<Integer> asking, Map<Integer, Integer> known) {
        List<Member> willing = willing(members);
        double[] seconds =
                IntStream.range(0, owners.length).mapToDouble(this::lossSeconds).toArray();
        Set<Integer> shards = IntStream.range(0, owners.length)
                .boxed()
                .sorted((one, other) -> Double.compare(seconds[other], seconds[one]))
                .limit(Math.max(LEAST_GUARDED, owners.length / SHARDS_PER_GUARDED))
                .filter(asking::contains)
                .collect(Collectors.toSet());
        if (shards.isEmpty()) {
            return Map.of();
        }
        int[] without = owners.clone();
        shards.forEach(shard -> without[shard] = NOWHERE);
        Map<Integer, Integer> others = new HashMap<>(known);
        others.keySet().removeAll(shards);
        Map<Integer, Integer> successors = moves(owners, choose(owners, without, willing, others), willing);
        successors.keySet().retainAll(shards);
        return successors;
    }

    /** Returns the moves that are worth making now, which are mostly none. Ask as often as they could be made. */
    public Map<Integer, Integer> improve(int[] owners, List<Member> members, long nowNs) {
        if (!isSearchDue(owners, members, nowNs)) {
            return Map.of();
        }
        if (nowNs - measuredNs >= ROUND_NS / 2) {
            measure(nowNs);
        }
        List<Member> willing = willing(members);
        var ranking = new Ranking(willing);
        loads.hearSpeeds(willing, ranking);
        damper.see(willing, isLarge);
        PlacementProblem problem = problem(owners, owners, willing, ranking);
        boolean drains = problem.shards().stream().anyMatch(shard -> shard.node() == NOWHERE);
        if (drains && !new Dedication(line, willing.size()).isInForce()) {
            return moves(owners, Placer.house(problem), willing);
        }
        double[] drags = dragsIn(problem, willing, ranking, nowNs);
        // A drain pays the round's price anyway.
        Map<Integer, Integer> moves =
                drains ? withoutDrags(owners, drags, willing) : plan(owners, problem, drags, willing, nowNs);
        if (moves.keySet().stream().anyMatch(shard -> drags[shard] > 0 && ranking.lags(owners[shard]))) {
            reserves.hearOfLaggardsEmptied(nowNs);
        }
        moves.keySet().forEach(shard -> bottlenecks.hearRelieved(owners[shard]));
        return moves;
    }

    /** All voluntary moves come from here. Drags go first, since they were measured, where the gain of even cores is a forecast. */
    private Map<Integer, Integer> plan(
            int[] owners, PlacementProblem problem, double[] drags, List<Member> willing, long nowNs) {
        var scales = new Scales(
                problem,
                willing,
                drags,
                new Dedication(line, willing.size()).isInForce(),
                reserves.isSaturated(owners, willing, new Ranking(willing), loads.measuredCores()));
        Map<Integer, Integer> moves = scales.mayDragsRepay() ? withoutDrags(owners, drags, willing) : Map.of();
        if (!scales.repays(moves)) {
            moves = balance(owners, problem, willing, nowNs);
            // A run that waits for its hops learns what they cost only by moving.
            if (waitSeconds > 0) {
                return moves;
            }
            moves = scales.repays(moves) && scales.forecastOf(moves) > loads.falseGain() ? moves : Map.of();
        }
        if (!damper.allows(moves, scales, nowNs)) {
            return Map.of();
        }
        LOG.log(Level.DEBUG, scales.describe(moves));
        return moves;
    }

    /** New owners put a search off until they have reported, since their shards may still be replaying. They put a drain off only once. */
    private boolean isSearchDue(int[] owners, List<Member> members, long nowNs) {
        if (!hasPutDrainOff && !Arrays.equals(owners, lastOwners)) {
            hasPutDrainOff = members.stream()
                    .filter(Member::draining)
                    .anyMatch(member -> IntStream.of(owners).anyMatch(owner -> owner == member.node()));
            lastOwners = owners;
            // A node that has just been given every shard is busy restoring them, and shows none of their ties.
            searchDueNs = nowNs + (isGathered(owners) ? (long) (Assignment.HORIZON_SECONDS * 1e9) : 2 * ROUND_NS);
        }
        if (nowNs - searchDueNs < 0) {
            return false;
        }
        hasPutDrainOff = false;
        searchDueNs = nowNs + Math.max(ROUND_NS, SEARCH_GAP_NS_PER_NODE * members.size());
        return true;
    }

    /** Finds the moves that would even the cores, or gather a run that waits for its hops. */
    private Map<Integer, Integer> balance(int[] owners, PlacementProblem problem, List<Member> willing, long nowNs) {
        effort.count(Effort.Step.SHARD_WEIGHED, 2L * owners.length);
        // Shards are not brought together before their sizes are known, nor once that has misled.
        waitSeconds = (sized || isGathered(owners))
                        && !outgrewNode
                        && couldGather(new Assignment(problem.withoutPackets()), willing)
                ? nextWait(new Assignment(problem), nowNs)
                : 0;
        // Parting shards would only add to what they spend on taking in batches.
        PlacementProblem relievable = isGathered(owners) ? problem.withoutPackets() : problem;
        return moves(owners, Placer.improve(relievable.withWait(waitSeconds)), willing);
    }

    private double[] dragsIn(PlacementProblem problem, List<Member> willing, Ranking ranking, long nowNs) {
        var dedication = new Dedication(line, willing.size());
        // Ratings change under load, and mostly with no effect on the pace. So the results must bear them out, if there
        // are any.
        boolean isTraced = dedication.isInForce() && (bottlenecks.hasHeardAny() || nowNs - createdNs < FIRST_RESULT_NS);
        var drags = new Drags(problem, willing, ranking, dedication, isTraced ? bottlenecks::mostGainFrom : _ -> 1);
        if (dedication.isInForce() && !outgrewNode) {
            if (problem.shards().stream().noneMatch(shard -> shard.node() == NOWHERE)) {
                drags.addLinks();
            }
            if (!hasHubsOnManyCores(willing)) {
                drags.addHubs();
                drags.addWaits(bottlenecks);
            }
        }
        drags.addLaggards();
        return drags.byShard();
    }

    /** On nodes of many cores, a hub has cores to spare, and it is the links that a run waits for. */
    private boolean hasHubsOnManyCores(List<Member> willing) {
        return new Dedication(line, willing.size()).isInForce()
                && willing.stream().allMatch(member -> member.cores() > 1);
    }

    /** Hears that shards which had been brought together have filled a node. From now on it moves shards only to nodes that have none. */
    public void hearOfFullNode() {
        outgrewNode = true;
    }

    /** Says whether {@link #deal} would part any of some shards. If not, the placer is not to blame for their being together. */
    public boolean wouldPart(List<Integer> shards, List<Member> members) {
        Map<Integer, Integer> dealt = deal(members);
        return shards.stream().map(dealt::get).distinct().count() > 1;
    }

    /**
     * A node that is back before its shards have been moved takes them again. That is so when many restart together, and
     * then the others may be gone too, and only the placement is left of all that the leaders had learnt.
     */
    private static void returnToRestarted(Map<Integer, Integer> moves, int[] owners, List<Member> members) {
        Map<Integer, Integer> nodesByFormer = new HashMap<>();
        members.stream()
                .filter(member -> member.former() != member.node())
                .forEach(member -> nodesByFormer.put(member.former(), member.node()));
        moves.replaceAll((shard, node) -> nodesByFormer.getOrDefault(owners[shard], node));
    }

    /**
     * Houses the shards that are a drag, or whose nodes are draining, as lost ones are, since the emptiest node is often a slow one.
     * A hub's new core is cleared in the same round.
     */
    private Map<Integer, Integer> withoutDrags(int[] owners, double[] drags, List<Member> willing) {
        var dedication = new Dedication(line, willing.size());
        int[] after = rehouse(owners, shard -> drags[shard] > 0, willing);
        Set<Integer> crowded = willing.stream()
                .filter(member -> member.cores() == 1 && !outgrewNode)
                .map(Member::node)
                .filter(dedication.nodes(after)::contains)
                .filter(not(dedication.nodes(owners)::contains))
                .collect(Collectors.toSet());
        int[] cleared = crowded.isEmpty()
                ? after
                : rehouse(after, shard -> !dedication.covers(shard) && crowded.contains(after[shard]), willing);
        Map<Integer, Integer> moves = new TreeMap<>();
        IntStream.range(0, owners.length)
                .filter(shard -> cleared[shard] != owners[shard])
                .forEach(shard -> moves.put(shard, cleared[shard]));
        return moves;
    }

    /** A shard that may stay does so if no node but a hub's has room for it, or it would go from one of those to the next for ever. */
    private int[] rehouse(int[] owners, IntPredicate leaves, List<Member> willing) {
        int[] staying = IntStream.range(0, owners.length)
                .map(shard -> leaves.test(shard) ? NOWHERE : owners[shard])
                .toArray();
        List<Integer> dedicated = new Dedication(line, willing.size()).nodes(owners);
        Set<Integer> usable = willing.stream().map(Member::node).collect(Collectors.toSet());
        int[] after = owners.clone();
        moves(owners, choose(owners, staying, willing, Map.of()), willing).forEach((shard, node) -> {
            if (!usable.contains(owners[shard]) || !dedicated.contains(node)) {
                after[shard] = node;
            }
        });
        return after;
    }

    /** Says whether a move would put most of a shard's bytes on its node's link. A node of one core has more need of the core. */
    private boolean isTied(int shard, Member owner) {
        return owner.cores() > 1 && loads.isTiedToItsNode(shard);
    }

    private double lossSeconds(int shard) {
        double work = new PlacementProblem.Shard(NOWHERE, loads.coresOf(shard), shard >= line.firstHub()).work();
        double resentBytes = SECONDS_PER_EPOCH * (double) traffic[shard].receivedBytes() / Traffic.SECONDS;
        return SECONDS_PER_EPOCH * work + FETCH_SECONDS_PER_BYTE * ((double) stateBytes[shard] + resentBytes);
    }

    /** Houses the shards that are not {@code staying}. Replays run side by side only if each has a node to itself. */
    private int[] choose(int[] owners, int[] staying, List<Member> willing, Map<Integer, Integer> successors) {
        int[] nodes = willing.stream().mapToInt(Member::node).toArray();
        IntStream.of(owners).forEach(warm::set);
        var taken = new BitSet();
        successors.values().forEach(taken::set);
        int[] prepared = new int[owners.length];
        Arrays.fill(prepared, NOWHERE);
        successors.forEach((shard, node) -> prepared[shard] = Math.max(NOWHERE, Arrays.binarySearch(nodes, node)));
        var dedication = new Dedication(line, willing.size());
        var ranking = new Ranking(willing);
        // Each round of a run with hubs waits for the slowest replay, and the emptiest nodes are often empty for being
        // slow.
        var laggards = new BitSet();
        if (dedication.isInForce() || isLarge) {
            IntStream.of(nodes)
                    .filter(node -> ranking.isAmongSlowest(node)
                            || bottlenecks.isPenalized(node)
                            || bottlenecks.dragOf(node) > 0)
                    .forEach(laggards::set);
        }
        long unprepared = IntStream.range(0, owners.length)
                .filter(shard -> prepared[shard] == NOWHERE && Arrays.binarySearch(nodes, staying[shard]) < 0)
                .count();
        effort.count(Effort.Step.HOME_WEIGHED, unprepared * nodes.length);
        IntUnaryOperator toAll = node -> (taken.get(node) ? Placer.TAKEN : 0) + (warm.get(node) ? 0 : Placer.COLD);
        int[] toHubs = IntStream.of(nodes)
                .map(node -> toAll.applyAsInt(node)
                        + (ranking.isAmongFastest(node) && !laggards.get(node) ? 0 : Placer.NOT_FAST))
                .toArray();
        int[] toOthers = IntStream.of(nodes)
                .map(node -> toAll.applyAsInt(node) + (laggards.get(node) ? Placer.NOT_FAST : 0))
                .toArray();
        return Placer.house(
                problem(owners, staying, willing, ranking),
                prepared,
                (shard, position) -> (nodes[position] == owners[shard] ? Placer.OWN_NODE : 0)
                        + (dedication.covers(shard) ? toHubs : toOthers)[position]);
    }

    private boolean isGathered(int[] owners) {
        return waitSeconds > 0 && IntStream.of(owners).allMatch(owner -> owner == owners[0]);
    }

    /** Traffic that was known before the loads would make a busy run look as if it only waited. */
    private void measure(long nowNs) {
        unmeasured.forEach(sample -> sample.loads().forEach(load -> traffic[load.shard()] = load.traffic()));
        loads.measure(unmeasured, nowNs - measuredNs);
        unmeasured.clear();
        measuredNs = nowNs;
    }

    /**
     * Batches that cross side by side cost one wait between them, which ends only when none of them crosses. So a run
     * gains from gathering only if the shards that exchange batches could all share a node or two.
     */
    private boolean couldGather(Assignment now, List<Member> members) {
        int mostCores = members.stream().mapToInt(Member::cores).max().orElseThrow();
        return now.heaviestComponent() + loads.lendableCores() <= 2 * mostCores;
    }

    /** For as long as even the busiest node is idle, the run is taken to be waiting for the batches that cross. */
    private double nextWait(Assignment now, long nowNs) {
        double wait = WAIT_KEPT_PER_ROUND * waitSeconds;
        if (now.crossing() > 0) {
            double idle = Math.max(0, 1 - now.peak());
            wait = Math.clamp(wait, (idle - WAITING_DOUBT) / now.crossing(), (idle + WAITING_DOUBT) / now.crossing());
        }
        return Math.min(wait, nowNs - steadyAtNs < 0 ? waitSeconds : MOST_WAIT_SECONDS);
    }

    /** Takes the {@code present} owners, and the same without the shards that are to be housed. */
    private PlacementProblem problem(int[] present, int[] owners, List<Member> members, Ranking ranking) {
        effort.count(Effort.Step.SHARD_WEIGHED, owners.length);
        var dedication = new Dedication(line, members.size());
        Set<Integer> dedicated = outgrewNode ? Set.of() : Set.copyOf(dedication.nodes(present));
        Map<Integer, Integer> positions = new HashMap<>();
        members.forEach(member -> positions.put(member.node(), positions.size()));
        List<PlacementProblem.Shard> shards = new ArrayList<>();
        Map<Integer, Long> heldBytes = new HashMap<>();
        for (int shard = 0; shard < owners.length; shard++) {

            int position = positions.getOrDefault(owners[shard], NOWHERE);
            boolean stays = dedication.covers(shard)
                    || (dedication.isInForce() && position != NOWHERE && isTied(shard, members.get(position)));
            shards.add(new PlacementProblem.Shard(
                    position,
                    loads.coresOf(shard),
                    shard >= line.firstHub(),
                    stateBytes[shard],
                    traffic[shard],
                    loads.bandwidthOf(shard),
                    stallSeconds[shard],
                    stays));
            heldBytes.merge(owners[shard], stateBytes[shard] - waitingBytes[shard], Long::sum);
        }
        // A run that is larger than the nodes would like must still be balanced, though no node may become the fullest.
        // Queues come and go, so one node's are no excuse for giving another more state.
        double fullest = 1;
        for (Member member : members) {
            fullest = Math.max(fullest, (double) heldBytes.getOrDefault(member.node(), 0L) / roomOf(member));
        }
        // Every round of a run with hubs would wait for a shard on such a node. Where moves are dear, it must be filled
        // while it can be.
        boolean awaitsPaths = dedication.isInForce() && !outgrewNode && !hasHubsOnManyCores(members);
        Set<Integer> leftOut = isLarge && !outgrewNode
                ? reserves.later(present, members, ranking, loads.measuredCores(), measuredNs)
                : Set.of();
        List<PlacementProblem.Node> nodes = new ArrayList<>();
        for (Member member : members) {
            boolean closed = (awaitsPaths && returns.isReconnecting(member.node()))
                    || dedicated.contains(member.node())
                    || (outgrewNode && heldBytes.containsKey(member.node()));
            long roomBytes = closed ? -1 : (long) (fullest * roomOf(member));
            double slowness = loads.slownessOf(member.node()) * bottlenecks.penaltyOf(member.node());
            nodes.add(new PlacementProblem.Node(member.cores(), slowness, roomBytes, leftOut.contains(member.node())));
        }
        return new PlacementProblem(nodes, shards, loads.lendableCores(), loads.receivingShare(), 0);
    }

    /** A node that has yet to report is taken to have room. */
    private double roomOf(Member member) {
        return (double) roomBytesByNode.getOrDefault(member.node(), Long.MAX_VALUE);
    }

    /** Lists those that are given shards, in the order of their numbers. Those that are draining get them only if no others can. */
    public static List<Member> willing(List<Member> live) {
        boolean isAnyWilling = live.stream().anyMatch(Member::takesShards);
        return live.stream()
                .filter(member -> isAnyWilling ? member.takesShards() : !member.spared())
                .sorted(Comparator.comparingInt(Member::node))
                .toList();
    }

    private static Map<Integer, Integer> moves(int[] owners, int[] positions, List<Member> members) {
        Map<Integer, Integer> moves = new TreeMap<>();
        for (int shard = 0; shard < owners.length; shard++) {
            int node = members.get(positions[shard]).node();
            if (node != owners[shard]) {
                moves.put(shard, node);
            }
        }
        return moves;
    }
}
