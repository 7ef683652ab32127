package idem.engine.coordinator;

import idem.engine.ports.Network;
import idem.engine.protocol.Direction;
import idem.engine.protocol.Report;
import idem.engine.protocol.StandbyAssignment;
import idem.engine.run.ExecutionState;
import idem.engine.run.Owner;
import idem.engine.run.RunCommand;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Prepares voluntary moves, so that a shard stops only for as long as it takes to restore it from memory.
 *
 * <pre>
 * coordinator --Successors--&gt; owner         takes an interim checkpoint, unless a replay would be cheaper, and runs on
 *       owner --Prefetch----&gt; successor     keeps that, and fetches the layers that it builds on
 *   successor --Prefetched--&gt; coordinator
 * </pre>
 *
 * Then one entry switches all the shards that are ready. All before it only saves time, so a new leader can do without.
 */
final class Handovers {
    /** Moves are planned together, and each switch is announced to every host, so shards that are ready wait for the rest: as long again, or this. */
    private static final long GATHER_NS = 500_000_000;

    private static final long ASK_AGAIN_NS = 1_000_000_000;
    /** A shard that can't be copied ahead is moved all the same. */
    private static final long PATIENCE_NS = 8_000_000_000L;

    private final Network network;
    private final Map<Integer, Handover> byShard = new TreeMap<>();
    /** Those of the last round that have yet to be seen running at their new owners. */
    private final Set<Integer> settling = new HashSet<>();

    private long beganNs;
    private long askedNs;

    private static final class Handover {
        final RunCommand.Move move;
        final Owner from;
        boolean ready;
        long readyNs;

        Handover(RunCommand.Move move, Owner from) {
            this.move = move;
            this.from = from;
        }
    }

    Handovers(Network network) {
        this.network = network;
    }

    void begin(List<RunCommand.Move> moves, ExecutionState execution, long nowNs) {
        for (RunCommand.Move move : moves) {
            settling.add(move.shard());
            byShard.put(
                    move.shard(),
                    new Handover(move, execution.shards().get(move.shard()).owner()));
        }
        beganNs = nowNs;
        ask(nowNs);
    }

    /** Says whether a round may begin. If none waited for the last one's shards to work, they could move for ever instead. */
    boolean haveSettled() {
        return settling.isEmpty();
    }

    /** Hears that a shard has run for long enough at its present owner to report its load. */
    void hearRunning(int shard) {
        if (!byShard.containsKey(shard)) {
            settling.remove(shard);
        }
    }

    boolean areUnderWay() {
        return !byShard.isEmpty();
    }

    /** Says whether a call for checkpoints should wait, since its commit would outdate what is being copied. */
    boolean areImminent(long nowNs) {
        return areUnderWay() && nowNs - beganNs < ASK_AGAIN_NS;
    }

    void hear(int node, Report.Prefetched prefetched, long nowNs) {
        Handover handover = byShard.get(prefetched.shard());
        if (handover != null && handover.move.node() == node && !handover.ready) {
            handover.ready = true;
            handover.readyNs = nowNs;
        }
    }

    /** Forgets those that are done, or whose successor is no longer {@code able}, and repeats what may have been lost. */
    void review(ExecutionState execution, Set<Integer> able, long nowNs) {
        byShard.values()
                .removeIf(handover -> !able.contains(handover.move.node())
                        || !execution
                                .shards()
                                .get(handover.move.shard())
                                .owner()
                                .equals(handover.from));
        if (nowNs - askedNs >= ASK_AGAIN_NS) {
            ask(nowNs);
        }
    }

    void abandon() {
        byShard.clear();
    }

    /** Lists the moves to make now. */
    List<RunCommand.Move> due(long nowNs) {
        List<Handover> ready = byShard.values().stream()
                .filter(handover -> handover.ready || nowNs - beganNs >= PATIENCE_NS)
                .toList();
        boolean gathered = ready.size() == byShard.size()
                || ready.stream()
                        .anyMatch(handover ->
                                nowNs - handover.readyNs >= Math.max(GATHER_NS, handover.readyNs - beganNs));
        return gathered ? ready.stream().map(handover -> handover.move).toList() : List.of();
    }

    private void ask(long nowNs) {
        askedNs = nowNs;
        Map<Integer, List<StandbyAssignment>> byOwner = new TreeMap<>();
        for (Handover handover : byShard.values()) {
            if (!handover.ready) {
                byOwner.computeIfAbsent(handover.from.node(), _ -> new ArrayList<>())
                        .add(new StandbyAssignment(handover.move.shard(), handover.move.node()));
            }
        }
        byOwner.forEach((owner, moves) -> network.toHost(owner, new Direction.Successors(moves, true).toPacket()));
    }
}
