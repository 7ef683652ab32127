package idem.cluster.protocol;

import idem.cluster.ledger.IndexProgress;
import idem.cluster.ledger.Ledger;
import java.util.HashMap;
import java.util.Map;

/**
 * What a disk's index knows.
 *
 * @param known the most that it knows of each run, from whichever history, by identity
 * @param whole whether it could all be read
 */
public record IndexSummary(Map<String, IndexProgress> known, boolean whole) {
    public static final IndexSummary EMPTY = new IndexSummary(Map.of(), true);

    /** Keeps only the runs of which a ledger knows less. */
    public IndexSummary beyond(Ledger ledger) {
        Map<String, IndexProgress> ahead = new HashMap<>(known);
        ahead.entrySet()
                .removeIf(run -> ledger.runWithIdentity(run.getKey())
                        .map(recorded -> !run.getValue().exceeds(recorded))
                        .orElseGet(() -> ledger.deletions()
                                .tombstones()
                                .cover(run.getKey(), run.getValue().serial())));
        return new IndexSummary(ahead, whole);
    }

    public boolean mayExceed(Ledger ledger) {
        return !beyond(ledger).equals(EMPTY);
    }
}
