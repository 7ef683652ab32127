package idem.cluster.ledger;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** How the ledger applies an {@link Entry.Reissue}. */
final class QueueTransitions {
    private QueueTransitions() {}

    /** Makes all the changes, bar those to runs that have stopped, or else none: they were decided on other tickets. */
    static List<RunRecord> reissue(List<RunRecord> runs, List<QueueTicket.Change> changes) {
        Map<Long, QueueTicket.Change> byRun = changes.stream()
                .collect(Collectors.toMap(QueueTicket.Change::run, change -> change, (first, _) -> first));
        List<RunRecord> concerned = runs.stream()
                .filter(run -> run.isRunning() && byRun.containsKey(run.id()))
                .toList();
        Map<Long, RunRecord> changed = new HashMap<>();
        for (RunRecord run : concerned) {
            QueueTicket.Change change = Objects.requireNonNull(byRun.get(run.id()));
            if (!run.ticket().equals(change.from())) {
                return runs;
            }
            changed.put(run.id(), run.with(change.to()));
        }
        return runs.stream().map(run -> changed.getOrDefault(run.id(), run)).toList();
    }
}
