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
 * @param finished further runs, of which a node that joins need say no more
 */
public record IndexSummary(Map<String, IndexProgress> known, boolean whole, FinishedRuns finished) {
    public static final IndexSummary EMPTY = new IndexSummary(Map.of(), true);

    public IndexSummary(Map<String, IndexProgress> known, boolean whole) {
        this(known, whole, FinishedRuns.NONE);
    }

    /** Keeps only those of the {@link #known} runs of which a ledger knows less. */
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
        return !beyond(ledger).equals(EMPTY) || finished.mayExceed(ledger);
    }
}
