package idem.cluster.leader.copies;

import idem.cluster.leader.Term;
import idem.cluster.ledger.Entry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Records repaired blobs many to an entry. A lost voter has most results copied again, and an entry for each would keep the
 * leader busy just when a run waits for its recovery. It is thread-safe.
 */
public final class MoveBatcher {
    private static final Duration GATHERING = Duration.ofMillis(100);

    private final Term term;
    private final List<Entry.Move> gathered = new ArrayList<>();
    private CompletableFuture<?> recorded = CompletableFuture.completedFuture(null);

    public MoveBatcher(Term term) {
        this.term = term;
    }

    /** Completes once the ledger shows the move. */
    public synchronized CompletableFuture<?> record(Entry.Move move) {
        gathered.add(move);
        if (gathered.size() == 1) {
            recorded = term.loop().pause(GATHERING).thenCompose(_ -> term.commitLarge(takeGathered()));
        }
        return recorded;
    }

    private synchronized Entry takeGathered() {
        var entry = new Entry.MoveAll(List.copyOf(gathered));
        gathered.clear();
        return entry;
    }
}
