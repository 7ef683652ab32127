package idem.engine.coordinator;

import idem.engine.errors.Errors;
import idem.engine.placement.Rebalancer;
import idem.engine.placement.ShardLoad;
import idem.engine.ports.Member;
import idem.engine.ports.Network;
import idem.engine.protocol.Report;
import idem.engine.run.ExecutionState;
import idem.engine.run.RunCommand;
import java.lang.System.Logger.Level;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Carries out a run's placement: it asks the {@link Rebalancer} where shards belong, has their successors fetch them, and
 * proposes the moves. The coordinator calls it under its own lock.
 */
final class ShardMover {
    private static final System.Logger LOG = System.getLogger(ShardMover.class.getName());

    /** A host repeats that its workers are held with each of its reports. */
    private static final long HELD_LAPSES_NS = 5_000_000_000L;

    private final Proposer proposer;
    private final NodePool pool;
    private final LongSupplier nanoClock;
    private final TraceKeeper trace;
    private final Handovers handovers;
    private final Standbys standbys;
    private final Map<Integer, Long> heldNsByNode = new HashMap<>();
    private double turn;

    ShardMover(
            Network network, Proposer proposer, NodePool pool, TraceKeeper trace, LongSupplier nanoClock, long nowNs) {
        this.proposer = proposer;
        this.pool = pool;
        this.nanoClock = nanoClock;
        this.trace = trace;
        handovers = new Handovers(network);
        standbys = new Standbys(network, nowNs);
    }

    void hear(EpochContext now, int node, Report.Status status) {
        if (status.crowded()) {
            now.placement().tell(adviser -> adviser.hearOfFault(nanoClock.getAsLong()));
        }
        if (status.warm()) {
            now.placement().tell(adviser -> adviser.hearWarm(node));
        }
        now.placement()
                .tell(adviser -> adviser.hear(node, status.backlogLimitBytes(), status.loads(), nanoClock.getAsLong()));
        status.loads().stream()
                .map(ShardLoad::shard)
                .filter(shard -> now.nodes()[shard] == node)
                .forEach(handovers::hearRunning);
    }

    void hear(EpochContext now, int node, Report.Standbys report) {
        standbys.hear(node, report, now.execution());
    }

    void hear(int node, Report.Prefetched prefetched) {
        handovers.hear(node, prefetched, nanoClock.getAsLong());
    }

    void hear(EpochContext now, int node, Report.Handover report) {
        if (now.execution().isCurrent(report.shard(), report.incarnation())) {
            handovers.hear(node, report, pool.live().size(), nanoClock.getAsLong());
        }
    }

    /** Says whether any shard has stopped for good. No epoch can commit until it has a new owner. */
    boolean hasSealedShards(EpochContext now) {
        return handovers.areAnySealed(now.execution());
    }

    void finishHandovers(EpochContext now) {
        List<RunCommand.Move> moves = handovers.finish(now.execution(), admittedNodes(), nanoClock.getAsLong());
        if (!moves.isEmpty()) {
            move(now.execution(), moves);
        }
    }

    /** Moves the shards that can't start on a node, if another has a worker for them. They have done nothing there to lose. */
    void hear(EpochContext now, int node, Report.WorkersHeld held) {
        long nowNs = nanoClock.getAsLong();
        heldNsByNode.put(node, nowNs);
        if (held.unstarted().isEmpty() || held.epoch() != now.epoch().number()) {
            return;
        }
        heldNsByNode.values().removeIf(heldNs -> nowNs - heldNs > HELD_LAPSES_NS);
        List<Member> free = pool.admitted().stream()
                .filter(member -> member.takesShards() && !heldNsByNode.containsKey(member.node()))
                .toList();
        if (!free.isEmpty()) {
            Map<Integer, Integer> homes = now.placement().house(now.nodes(), free, Map.of());
            homes.keySet().retainAll(held.unstarted());
            move(now.execution(), movesOf(homes, RunCommand.Cause.PLACEMENT));
        }
    }

    /** Has successors fetch the shards of the nodes that await a verdict. */
    void prepareForLosses(EpochContext now) {
        if (!Collections.disjoint(
                now.epoch().owners(), pool.doubts().among(pool.live().size()))) {
            ExecutionState execution = now.execution();
            standbys.prepare(
                    now.placement().house(now.nodes(), pool.trusted(), standbys.successors(execution)), execution);
        }
    }

    void setTurn(double turn) {
        this.turn = turn;
    }

    /** Gives the shards their first owners. */
    void start(EpochContext now) {
        move(
                now.execution(),
                movesOf(
                        now.placement()
                                .start(pool.admitted(), now.state().packs().hashCode(), turn),
                        RunCommand.Cause.PLACEMENT));
    }

    /**
     * Gives up the moves that are being prepared, and replaces the owners that are lost, slow or set aside.
     *
     * @param mayCarry whether checkpoints are under way, which the survivors should keep
     */
    void recover(EpochContext now, boolean mayCarry) {
        List<RunCommand.Move> moves = evacuation(now);
        handovers.abandon();
        propose(new RunCommand.Reassign(
                now.execution().epoch(),
                moves,
                mayCarry
                        && moves.stream().noneMatch(move -> move.cause() == RunCommand.Cause.HANDOVER)
                        && now.epoch().hasSurvivorsOf(moves)
                        && !now.epoch().hasFrailLayer(NodePool.disksOf(pool.hosts())),
                false,
                Errors.orElse(TraceKeeper.WHAT, () -> trace.lossesBehind(moves, now), List::of),
                null));
    }

    /** Places every shard anew, among the nodes that are admitted now. */
    void deal(EpochContext now) {
        handovers.abandon();
        move(now.execution(), movesOf(now.placement().deal(pool.admitted()), RunCommand.Cause.PLACEMENT));
    }

    /** Starts a node's shards there again, from their checkpoints. */
    void restartOn(EpochContext now, int node) {
        handovers.abandon();
        move(
                now.execution(),
                IntStream.range(0, now.nodes().length)
                        .filter(shard -> now.nodes()[shard] == node)
                        .mapToObj(shard -> new RunCommand.Move(shard, node, RunCommand.Cause.PLACEMENT))
                        .toList());
    }

    /** As {@link #deal}, and has the shards go to a shelved commit, or back to the run's fallback or its beginning. */
    void rollBack(EpochContext now, boolean afresh, RunCommand.Shelving shelving) {
        handovers.abandon();
        List<RunCommand.Move> moves = movesOf(now.placement().deal(pool.admitted()), RunCommand.Cause.LOST_CHECKPOINT);
        propose(new RunCommand.Reassign(now.execution().epoch(), moves, false, afresh, List.of(), shelving));
    }

    /**
     * A large run with hubs stands still for this replay anyway, and would do so again for each later entry. So the shards of the nodes that
     * await a verdict go too, and so do those that have stopped for a handover.
     */
    private List<RunCommand.Move> evacuation(EpochContext now) {
        boolean gathers = pool.isLarge() && now.hasHubs();
        List<Member> homes = gathers ? pool.trusted() : pool.admitted();
        Map<Integer, RunCommand.Move> moves = new LinkedHashMap<>();
        now.placement()
                .house(now.nodes(), homes, standbys.successors(now.execution()))
                .forEach((shard, node) -> {
                    boolean isLost = !pool.isLive(now.nodes()[shard]);
                    moves.put(
                            shard,
                            new RunCommand.Move(
                                    shard, node, isLost ? RunCommand.Cause.LOST_NODE : RunCommand.Cause.PLACEMENT));
                });
        if (gathers) {
            handovers.cutShort(now.execution(), nodesOf(homes)).forEach(move -> moves.putIfAbsent(move.shard(), move));
        }
        return List.copyOf(moves.values());
    }

    void nameSuccessors(EpochContext now) {
        long nowNs = nanoClock.getAsLong();
        Set<Integer> shards = standbys.due(now.state().line().dedicated(), pool, nowNs);
        if (!shards.isEmpty()) {
            ExecutionState execution = now.execution();
            standbys.name(
                    now.placement().successors(now.nodes(), pool.admitted(), shards, standbys.successors(execution)),
                    execution,
                    nowNs);
        }
    }

    /**
     * Takes the next step towards a better placement, and says whether a call for checkpoints must wait for it.
     *
     * @param mayBegin whether a new round of moves may begin
     * @param isCallDue whether checkpoints are to be called for as soon as this allows
     */
    boolean rebalance(EpochContext now, boolean mayBegin, boolean isCallDue, long nowNs) {
        ExecutionState execution = now.execution();
        if (handovers.areUnderWay()) {
            handovers.review(execution, admittedNodes(), nowNs);
        } else if (handovers.haveEnded() && mayBegin) {
            handovers.begin(
                    movesOf(now.placement().improve(now.nodes(), pool.admitted(), nowNs), RunCommand.Cause.PLACEMENT),
                    execution,
                    nowNs);
        }
        List<RunCommand.Move> replays = handovers.replays(pool.isLarge() && now.hasHubs(), nowNs);
        if (replays.isEmpty()) {
            return handovers.seal(isCallDue, nowNs);
        }
        move(execution, replays);
        return true;
    }

    private Set<Integer> admittedNodes() {
        return nodesOf(pool.admitted());
    }

    private static Set<Integer> nodesOf(List<Member> members) {
        return members.stream().map(Member::node).collect(Collectors.toSet());
    }

    private static List<RunCommand.Move> movesOf(Map<Integer, Integer> nodesByShard, RunCommand.Cause cause) {
        return nodesByShard.entrySet().stream()
                .map(move -> new RunCommand.Move(move.getKey(), move.getValue(), cause))
                .toList();
    }

    private void move(ExecutionState execution, List<RunCommand.Move> moves) {
        propose(new RunCommand.Reassign(execution.epoch(), moves));
    }

    private void propose(RunCommand.Reassign command) {
        LOG.log(
                Level.DEBUG,
                () -> "epoch " + command.epoch() + " moves " + command.moves().size() + " shards: " + command.cause()
                        + (command.carriesOver() ? ", and carries its checkpoints over" : ""));
        proposer.decide(command);
    }
}
