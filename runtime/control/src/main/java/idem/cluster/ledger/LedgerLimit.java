package idem.cluster.ledger;

import idem.engine.run.ResultList;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Refuses new runs once the kept ones take a third of the leader's heap. Deleting runs needs a leader, and every successor would
 * build the same tables, so a ledger must never grow until it fills one. Only one thread may call it.
 */
public final class LedgerLimit {
    /** The rest is for the runs that have been accepted, for their programs if the node has one process, and for a snapshot. */
    private static final int HEAP_FRACTION = 3;

    /** What a leader holds for a run without results, for a blob, and for a result beside its entry. */
    private static final long RUN_BYTES = 6_000;

    private static final long BLOB_BYTES = 1_500;
    private static final long RESULT_BYTES = 32;

    private final long heapBytes;
    private RunTable seen = RunTable.EMPTY;
    private long bytes;

    public LedgerLimit(long heapBytes) {
        this.heapBytes = heapBytes;
    }

    /** Says why a new run can't be accepted, if so. A twin is, since the run that it confirms could not end without it. */
    public Optional<String> objectionTo(Origin origin, Ledger ledger) {
        ledger.table().forEachChangeSince(seen, (old, now) -> bytes += bytesOf(now) - bytesOf(old));
        seen = ledger.table();
        return bytes <= heapBytes / HEAP_FRACTION || origin.checks().isTwin()
                ? Optional.empty()
                : Optional.of(String.format(
                        Locale.ROOT,
                        "the runs that the cluster keeps (%,d) take about %,d MiB of the leader's heap of %,d MiB, and may have a third;"
                                + " delete some with `idem delete`, or set a rule with `idem retention`, or give the voters larger heaps",
                        ledger.runs().size(),
                        bytes >> 20,
                        heapBytes >> 20));
    }

    private static long bytesOf(@Nullable RunRecord run) {
        if (run == null) {
            return 0;
        }
        ResultList results = ResultList.of(run.coordinatedState().results());
        // A pack is listed once for each page that has some of it, but the leader's tables have it once.
        long blobs = results.blobs().distinct().count()
                + run.state().input().size()
                + run.state().openChunks().size();
        return RUN_BYTES + BLOB_BYTES * blobs + RESULT_BYTES * results.size() + results.entryBytes();
    }
}
