package idem.engine.coordinator;

import idem.engine.ports.Network;
import idem.engine.protocol.Direction;
import idem.engine.protocol.Report;
import idem.engine.run.ResultList;
import idem.engine.run.SavedResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells a shard that its results are saved, but only once the run's state has them. A command can be applied with no
 * effect, as for a copy that is fenced off. That copy would drop the results, and its successor may start from its state.
 */
final class SaveReceipts {
    private record Applied(int node, Report.Published published) {}

    private final Network network;
    private final ReplayGate gate;
    private final Map<Integer, Applied> awaitingByShard = new TreeMap<>();
    private List<SavedResult> saved = List.of();

    SaveReceipts(Network network, ReplayGate gate) {
        this.network = network;
        this.gate = gate;
    }

    /** Returns the results in the latest state. */
    List<SavedResult> saved() {
        return saved;
    }

    /** Takes the results in a later state. A shard that still gets no answer will report again. */
    void see(List<SavedResult> results) {
        boolean grew = results.size() > saved.size();
        saved = results;
        if (grew) {
            awaitingByShard.values().forEach(this::answer);
            awaitingByShard.clear();
        }
    }

    /** Hears that a command to save these has been applied, or has been given up on and may yet be. The state that it leads to may come later. */
    void applied(int node, Report.Published published) {
        var applied = new Applied(node, published);
        if (!answer(applied)) {
            awaitingByShard.put(published.shard(), applied);
        }
    }

    private boolean answer(Applied applied) {
        Report.Published published = applied.published;
        Map<String, SavedResult> lacking = new HashMap<>();
        published.results().forEach(result -> lacking.put(result.name(), result));
        for (SavedResult result : ResultList.find(lacking.keySet(), saved)) {
            lacking.computeIfPresent(result.name(), (_, offered) -> result.standsFor(offered) ? null : offered);
        }
        if (lacking.isEmpty()) {
            String last = published.results().getLast().name();
            var receipt = new Direction.Saved(published.shard(), published.incarnation(), last, gate.agreedEpoch());
            network.toHost(applied.node, receipt.toPacket());
        }
        // A confirmed run saves only the first results of a report while its twin is behind.
        long first = published.results().stream()
                .takeWhile(result -> !lacking.containsKey(result.name()))
                .count();
        gate.hearFirstSaved(published, first, saved.size());
        return lacking.isEmpty();
    }
}
