package idem.bench.trial;

import idem.bench.history.Event;
import idem.bench.history.History;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.ClusterException;
import idem.cluster.protocol.RunStatus;
import idem.cluster.transport.Sha256;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** A client that reads back everything that a run has saved, and records what it gets. */
record Reader(ClusterClient client, long run, History history) {
    static Event.Named named(SavedResult result) {
        return new Event.Named(result.name(), result.sha256());
    }

    /** Returns the results that it could read before the first that it couldn't. */
    Map<String, byte[]> readAll() {
        Map<String, byte[]> read = new TreeMap<>();
        try {
            for (SavedResult result : list()) {
                byte[] bytes = client.fetch(result);
                history.add(new Event.Read(new Event.Named(result.name(), Sha256.of(bytes))));
                read.put(result.name(), bytes);
            }
        } catch (ClusterException e) {
            history.add(new Event.Unanswered(String.valueOf(e.getMessage())));
        }
        return read;
    }

    /** Lists the results. A cluster that has forgotten the run has, in effect, an empty list. */
    List<SavedResult> list() {
        long askedNs = history.nowNs();
        Optional<Phase> phase = client.status().runs().stream()
                .filter(status -> status.id() == run)
                .map(RunStatus::phase)
                .findAny();
        List<SavedResult> results = phase.isPresent() ? client.results(run) : List.of();
        history.add(new Event.Listed(
                askedNs,
                phase.orElse(Phase.RUNNING),
                results.stream().map(Reader::named).toList()));
        return results;
    }
}
