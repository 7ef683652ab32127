package idem.cluster.leader.copies;

import idem.cluster.leader.Term;
import idem.cluster.ledger.BlobTracker;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.RunRecord;
import idem.engine.ports.BlobRef;
import idem.engine.run.ResultList;
import idem.engine.run.SavedResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Points each unreachable result at another run's copy of the same bytes. So running a program again brings back an earlier run's
 * results, though it packs or cuts them otherwise. Only the control thread may call it.
 */
public final class ResultMender {
    private static final long GAP_MS = 3_000;

    /** A search goes through every result, so it is repeated only when one of these has changed. */
    private record Search(Set<String> unreachable, List<Long> stoppedRuns) {}

    private final Term term;
    private final CopyCensus census;
    private final BlobTracker blobs;
    private final ReplicationCheck replicationCheck;
    private CompletableFuture<?> round = CompletableFuture.completedFuture(null);
    private Search done = new Search(Set.of(), List.of());
    private long dueMs = GAP_MS;

    public ResultMender(Term term, CopyCensus census, BlobTracker blobs, ReplicationCheck replicationCheck) {
        this.term = term;
        this.census = census;
        this.blobs = blobs;
        this.replicationCheck = replicationCheck;
    }

    public void tick(Ledger ledger, long nowMs) {
        if (round.isDone() && nowMs >= dueMs) {
            dueMs = nowMs + GAP_MS;
            round = census.count(ledger).thenCompose(count -> mend(ledger, count.unreachable()));
        }
    }

    private CompletableFuture<Void> mend(Ledger ledger, Set<String> unreachable) {
        if (unreachable.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        var search =
                new Search(unreachable, stoppedIn(ledger).map(RunRecord::id).toList());
        return search.equals(done)
                ? CompletableFuture.completedFuture(null)
                : term.loop()
                        .offload(() -> changesTo(ledger, unreachable))
                        .thenComposeAsync(this::commit, term.loop())
                        .thenRunAsync(() -> done = search, term.loop());
    }

    /** The other run may be deleted meanwhile, so its blobs are checked and spared as any that an entry names. */
    private CompletableFuture<?> commit(List<Entry.Mend> changes) {
        CompletableFuture<?> committed = CompletableFuture.completedFuture(null);
        for (Entry.Mend change : changes) {
            List<BlobRef> named =
                    ResultList.of(change.results()).blobs().distinct().toList();
            committed = committed.thenComposeAsync(
                    _ -> replicationCheck.name(named, Set.copyOf(named), () -> term.commitLarge(change)), term.loop());
        }
        return committed;
    }

    private List<Entry.Mend> changesTo(Ledger ledger, Set<String> unreachable) {
        Predicate<BlobRef> isGone = blob -> unreachable.contains(blob.sha256());
        Predicate<SavedResult> isLost = result -> result.chunks().stream().anyMatch(isGone);
        List<RunRecord> bereft = stoppedIn(ledger)
                .filter(run -> run.state().resultBlobs().anyMatch(isGone))
                .toList();
        Map<String, SavedResult> byHash = new HashMap<>();
        resultsOf(bereft.stream()).filter(isLost).forEach(lost -> byHash.put(lost.sha256(), lost));
        if (byHash.isEmpty()) {
            return List.of();
        }
        resultsOf(stoppedIn(ledger)).filter(isLost.negate()).forEach(spare -> byHash.replace(spare.sha256(), spare));
        return bereft.stream()
                .flatMap(run -> Entry.Mend.pagesOf(
                        run.identity(),
                        run.state().results().stream()
                                .filter(isLost)
                                .map(lost ->
                                        byHash.getOrDefault(lost.sha256(), lost).named(lost.name()))
                                .filter(isLost.negate())
                                .map(spare -> spare.withChunks(chunk -> blobs.locate(ledger, chunk)))
                                .toList())
                        .stream())
                .toList();
    }

    private static Stream<RunRecord> stoppedIn(Ledger ledger) {
        return ledger.runs().stream().filter(run -> !run.isRunning());
    }

    private static Stream<SavedResult> resultsOf(Stream<RunRecord> runs) {
        return runs.flatMap(run -> run.state().results().stream());
    }
}
