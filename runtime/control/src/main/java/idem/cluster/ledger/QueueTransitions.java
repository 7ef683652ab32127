package idem.cluster.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** How the ledger applies an {@link Entry.Reissue}. */
final class QueueTransitions {
    private QueueTransitions() {}

    /** Makes all the changes, bar those to runs that have stopped, or else none: they were decided on other tickets. */
    static RunTable reissue(RunTable runs, List<QueueTicket.Change> changes) {
        Map<Long, QueueTicket.Change> byRun = changes.stream()
                .collect(Collectors.toMap(QueueTicket.Change::run, change -> change, (first, _) -> first));
        List<RunRecord> concerned = runs.running().stream()
                .filter(run -> byRun.containsKey(run.id()))
                .toList();
        List<RunRecord> changed = new ArrayList<>();
        for (RunRecord run : concerned) {
            QueueTicket.Change change = Objects.requireNonNull(byRun.get(run.id()));
            if (!run.ticket().equals(change.from())) {
                return runs;
            }
            changed.add(run.with(change.to()));
        }
        return runs.withAll(changed);
    }
}
