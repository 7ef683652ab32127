package idem.cluster.ledger;

import idem.engine.run.ResultList;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the runs from filling the leader's heap. Deleting runs needs a leader, and every successor would build the same tables, so
 * a ledger must never grow until it fills one. Unless it says otherwise, only one thread may call a method.
 *
 * <pre>
 * over a third of the heap   no run is accepted
 * over two fifths            no queued run begins; so a sweep that was accepted up to the third can still begin
 * over half                  no result is saved
 * </pre>
 */
public final class LedgerLimit {
    public static final String ADVICE =
            "delete some with `idem delete`, or set a rule with `idem retention`, or give the voters larger heaps";

    private static final double ACCEPTS_UP_TO = 1.0 / 3;
    private static final double BEGINS_UP_TO = 0.4;

    /** The rest is for the node itself, and for programs if it has one process. */
    private static final double SAVES_UP_TO = 0.5;

    /** A look passes over all the results of each run that has changed. */
    private static final long LOOK_GAP_MS = 500;

    /** What a leader holds for a run without results, for a shard, for a blob, and for a result beside its entry. */
    private static final long RUN_BYTES = 6_000;

    private static final long SHARD_BYTES = 200;
    private static final long BLOB_BYTES = 1_500;
    private static final long RESULT_BYTES = 32;

    private final long heapBytes;
    private RunTable seen = RunTable.EMPTY;
    private long nextLookMs;
    private volatile long bytes;

    public LedgerLimit(long heapBytes) {
        this.heapBytes = heapBytes;
    }

    /** Must be called regularly. */
    public void follow(Ledger ledger, long nowMs) {
        if (nowMs >= nextLookMs) {
            nextLookMs = nowMs + LOOK_GAP_MS;
            look(ledger);
        }
    }

    /** Says why a new run can't be accepted, if so. A twin is, since the run that it confirms could not end without it. */
    public Optional<String> objectionTo(Origin origin, Ledger ledger) {
        look(ledger);
        return !exceeds(ACCEPTS_UP_TO) || origin.checks().isTwin()
                ? Optional.empty()
                : Optional.of(String.format(
                        Locale.ROOT,
                        "the runs that the cluster keeps (%,d) take about %,d MiB of the leader's heap of %,d MiB, and may have a third; %s",
                        ledger.runs().size(),
                        bytes >> 20,
                        heapBytes >> 20,
                        ADVICE));
    }

    public boolean letsRunsBegin() {
        return !exceeds(BEGINS_UP_TO);
    }

    /** Says why no result can be saved, if so. May be called from any thread. */
    public Optional<String> objectionToSaving() {
        return exceeds(SAVES_UP_TO)
                ? Optional.of("it saves no results, since the cluster's runs take half of the leader's heap; " + ADVICE
                        + "; if none is over, cancel one first")
                : Optional.empty();
    }

    private boolean exceeds(double share) {
        return (double) bytes > share * (double) heapBytes;
    }

    private void look(Ledger ledger) {
        var sum = new AtomicLong(bytes);
        ledger.table().forEachChangeSince(seen, (old, now) -> sum.addAndGet(bytesOf(now) - bytesOf(old)));
        seen = ledger.table();
        bytes = sum.get();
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
        return RUN_BYTES
                + SHARD_BYTES * run.state().execution().shards().size()
                + BLOB_BYTES * blobs
                + RESULT_BYTES * results.size()
                + results.entryBytes();
    }
}
