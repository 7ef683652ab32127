package idem.cluster.ledger;

import idem.engine.run.RunState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The runs that some voters' logs show as waiting for their first turn. One log may be older than another, so a run counts only if
 * none shows that it has begun or has been cancelled.
 *
 * @param waiting the states in which they were submitted, by identity
 * @param others the identities of all the other runs in those logs
 */
public record QueuedRuns(Map<String, RunState> waiting, Set<String> others) {
    public static final QueuedRuns NONE = new QueuedRuns(Map.of(), Set.of());

    public static QueuedRuns in(Ledger ledger) {
        var found = new QueuedRuns(new HashMap<>(), new HashSet<>());
        for (RunRecord run : ledger.runs()) {
            if (run.isQueued() && !run.state().execution().hasBegun()) {
                found.waiting.put(run.identity(), run.state());
            } else {
                found.others.add(run.identity());
            }
        }
        return found;
    }

    public QueuedRuns plus(QueuedRuns more) {
        var sum = new QueuedRuns(new HashMap<>(waiting), new HashSet<>(others));
        sum.waiting.putAll(more.waiting);
        sum.others.addAll(more.others);
        sum.waiting.keySet().removeAll(sum.others);
        return sum;
    }
}
