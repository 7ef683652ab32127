package idem.cluster.leader.runs;

import idem.cluster.leader.Term;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.RunRecord;
import idem.cluster.ledger.RunTable;
import idem.cluster.ledger.StoredBlobs;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.RunCommand;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Gives the ledger the trouble of each run that an early build ended, which noted halted objects only in the outcome. An import
 * can't do that, since all voters must come to the same ledger, and only some have the blob. Only the control thread may call it.
 */
public final class OldOutcomeReader {
    private static final long LOOK_EVERY_MS = 1000;
    private static final long RETRY_EVERY_MS = 60_000;
    private static final int AT_ONCE = 64;

    private final Term term;
    private final RunPorts ports;
    private final Map<String, CompletableFuture<?>> readings = new HashMap<>();
    private long dueMs;
    private long retryMs;

    public OldOutcomeReader(Term term, RunPorts ports) {
        this.term = term;
        this.ports = ports;
    }

    public void tick(Ledger ledger, long nowMs) {
        if (nowMs < dueMs) {
            return;
        }
        dueMs = nowMs + LOOK_EVERY_MS;
        // Every build that gave runs serials noted their troubles too.
        List<RunRecord> unread = ledger.table().ofKind(RunTable.Kind.WITHOUT_SERIAL).stream()
                .filter(run -> !readings.containsKey(run.identity()))
                .filter(run -> !run.isRunning()
                        && run.state().outcome() != null
                        && run.state().error().isEmpty())
                .limit(AT_ONCE)
                .toList();
        unread.forEach(run -> read(run, ledger));
        if (unread.isEmpty() && nowMs >= retryMs) {
            retryMs = nowMs + RETRY_EVERY_MS;
            readings.values().removeIf(CompletableFuture::isCompletedExceptionally);
        }
    }

    private void read(RunRecord run, Ledger ledger) {
        BlobRef outcome = Objects.requireNonNull(run.state().outcome());
        ports.forRun(run.tag())
                .ifPresent(given -> readings.put(
                        run.identity(),
                        given.blobs()
                                .get(ledger.locate(outcome))
                                .thenCompose(bytes -> term.loop()
                                        .offload(() -> RunCommand.finish(StoredBlobs.outcome(bytes), outcome)))
                                .thenComposeAsync(end -> note(run, end), term.loop())));
    }

    private CompletableFuture<Ledger> note(RunRecord run, RunCommand end) {
        if (!(end instanceof RunCommand.FinishInTrouble(BlobRef outcome, String trouble))) {
            return CompletableFuture.completedFuture(term.ledger());
        }
        var stop = new RunListing.Stop(
                Phase.FINISHED, outcome, trouble, run.state().results().size());
        return term.commit(
                new Entry.Restore(new RunListing(run.id(), run.identity(), null, stop, List.of(), List.of())));
    }
}
