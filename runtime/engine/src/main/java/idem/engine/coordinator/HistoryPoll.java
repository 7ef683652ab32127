package idem.engine.coordinator;

import idem.engine.ports.Network;
import idem.engine.protocol.Direction;
import idem.engine.protocol.Report;
import idem.engine.protocol.TurnEnd;
import idem.engine.run.RunState;
import idem.engine.run.ShardRecord;
import idem.verifier.outcome.History;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/** Gathers how far a running run's objects have got. Each shard answers for a moment of its own. */
public final class HistoryPoll {
    private static final int MOST_TURNS = 200_000;

    private final OutcomeCollector parts;
    private final Map<Integer, List<TurnEnd>> turnsByShard = new HashMap<>();

    /**
     * All the shards' answers.
     *
     * @param histories of the wired objects, by id. That of one in the middle of a request has the hash 0.
     * @param nodeOf gives the node that runs an object
     */
    public record Findings(List<History> histories, List<TurnEnd> turns, IntUnaryOperator nodeOf) {}

    HistoryPoll(int shards, long untilUs) {
        parts = new OutcomeCollector(some -> new Direction.SendHistories(some, untilUs, MOST_TURNS / shards));
    }

    void hear(Report.Histories report) {
        parts.hear(report.soFar());
        turnsByShard.put(report.soFar().shard(), report.turns());
    }

    Optional<Findings> advance(RunState state, Network network, long nowNs) {
        List<ShardRecord> shards = state.execution().shards();
        parts.ask(shards, network, nowNs);
        return parts.parts() < shards.size()
                ? Optional.empty()
                : Optional.of(new Findings(
                        parts.outcome().histories(),
                        turnsByShard.values().stream().flatMap(List::stream).toList(),
                        object -> state.ownerOf(parts.shardOf(object))));
    }
}
