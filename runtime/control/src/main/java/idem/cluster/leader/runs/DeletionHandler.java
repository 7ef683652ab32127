package idem.cluster.leader.runs;

import idem.cluster.leader.Term;
import idem.cluster.leader.voters.RecoveryHandler;
import idem.cluster.leader.voters.VoterIndexes;
import idem.cluster.ledger.Deletions;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Holds;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NumberRanges;
import idem.cluster.ledger.RetentionRule;
import idem.cluster.ledger.RunRecord;
import idem.cluster.ledger.RunTable;
import idem.cluster.ledger.Tombstones;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes and holds runs, and keeps the retention rule's clock going. Only the control thread may call it. */
public final class DeletionHandler {
    private static final int STEPS_PER_PERIOD = 100;
    private static final Duration SHORTEST_STEP = Duration.ofSeconds(1);
    private static final Duration LONGEST_STEP = Duration.ofMinutes(10);
    private static final Logger LOG = LoggerFactory.getLogger(DeletionHandler.class);

    private final Term term;
    private final VoterIndexes indexes;
    private final RunPorts ports;
    private CompletableFuture<?> suspension = CompletableFuture.completedFuture(true);
    private long countedUntilMs;
    private RunTable searched = RunTable.EMPTY;
    private Tombstones repeated = Tombstones.NONE;
    private CompletableFuture<?> repetition = CompletableFuture.completedFuture(true);
    private CompletableFuture<?> adoption = CompletableFuture.completedFuture(true);

    public DeletionHandler(Term term, VoterIndexes indexes, RunPorts ports) {
        this.term = term;
        this.indexes = indexes;
        this.ports = ports;
    }

    public CompletableFuture<Reply> delete(String identity, RecoveryHandler recovery) {
        return term.read()
                .thenCompose(ledger -> ledger.runWithIdentity(identity)
                        .filter(run -> !run.isRunning())
                        .flatMap(run -> recovery.objectionToDeleting(run, ledger))
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(() -> delete(identity)));
    }

    private static Set<String> spared(Ledger ledger, RecoveryHandler recovery) {
        Set<String> spared =
                new TreeSet<>(recovery.forgottenOn(ledger, _ -> true).keySet());
        ledger.runs().stream()
                .filter(run ->
                        recovery.unheardOn(run, ledger).isPresent() || recovery.replacedDiskMayKnowMoreOf(run, ledger))
                .forEach(run -> spared.add(run.identity()));
        return spared;
    }

    private CompletableFuture<Reply> delete(String identity) {
        return commit(new Entry.Delete(identity), "on request").thenCompose(ledger -> {
            if (ledger.deletions().recent().contains(identity)
                    && ledger.runWithIdentity(identity).isEmpty()) {
                return doneOnceOnDisks(ledger, "the run is deleted");
            }
            return CompletableFuture.completedFuture(ledger.runWithIdentity(identity)
                    .map(run -> Deletions.objectionTo(run, ledger)
                            .<Reply>map(Reply.Refused::new)
                            .orElseGet(() -> new Reply.NotYet("the run has just changed")))
                    .orElseGet(() -> noSuchRun(identity)));
        });
    }

    /** A release may let a deletion of another history take effect. */
    public CompletableFuture<Reply> hold(Request.Hold hold) {
        String state = hold.reason().isEmpty() ? "released" : "held";
        return term.read()
                .thenCompose(before -> before.runWithIdentity(hold.identity())
                        .map(run -> commit(
                                        Entry.Once.of(
                                                hold.id(),
                                                new Entry.ChangeHold(
                                                        run.identity(),
                                                        hold.reason(),
                                                        term.nonce(),
                                                        seenBy(hold, before))),
                                        "now that it is released")
                                .thenCompose(after -> {
                                    if (after.run(run.id()).isEmpty()
                                            && !hold.reason().isEmpty()) {
                                        return CompletableFuture.completedFuture(noSuchRun(run.identity()));
                                    }
                                    LOG.info("run {} ({}) is {}", run.id(), run.identity(), state);
                                    var news = new Request.SyncIndex(
                                            List.of(), after.deletions().tombstones());
                                    return doneOnceOnDisks(after, "the run is " + state)
                                            .thenCombine(
                                                    indexes.syncOnLiveServers(news, after.roster()),
                                                    (reply, _) -> reply);
                                }))
                        .orElseGet(() -> CompletableFuture.completedFuture(noSuchRun(hold.identity()))));
    }

    /** A rule that waits for an archive stops only once an operator has said that there is none. */
    public CompletableFuture<Reply> retain(Request.Retain asked) {
        return term.read()
                .thenApply(Ledger::deletions)
                .thenCompose(now -> term.commit(Entry.Once.of(
                        asked.id(),
                        new Entry.Retain(
                                asked.keepMs(),
                                asked.awaitsArchive()
                                        || (now.rule().awaitsArchive()
                                                && !now.safeguards().archive().isSet()),
                                asked.confirms()))))
                .thenApply(_ -> new Reply.Done());
    }

    /** A client has seen a later state, which may have had a hold. Any reader could make that up, so nothing else follows from it. */
    public void suspendOnAClientsWord(Ledger ledger) {
        if (!ledger.deletions().areSuspended() && suspension.isDone()) {
            LOG.warn("a client has seen a later state than this cluster's, so deletions are suspended");
            suspension = suspend();
        }
    }

    public CompletableFuture<Reply> suspend() {
        return term.commit(new Entry.SuspendDeletions(term.loop().random().nextLong() | 1))
                .thenApply(_ -> new Reply.Done());
    }

    public CompletableFuture<Reply> noteArchived(Request.Archived report) {
        return term.read()
                .thenCompose(ledger -> term.commitLarge(Entry.Once.of(
                        report.id(),
                        new Entry.Archived(
                                NumberRanges.of(reportedAs(true, report, ledger)),
                                reportedAs(false, report, ledger),
                                report.archive()))))
                .thenApply(ledger -> ledger.deletions().safeguards().archive().id() == report.archive()
                        ? new Reply.Done()
                        : new Reply.Refused("the cluster's archive has just been changed"));
    }

    public CompletableFuture<Reply> safeguard(Request.Safeguard change) {
        return term.commit(Entry.Once.of(
                        change.id(), new Entry.Safeguard(change.asked(), change.replaces(), ports.wallClockMs())))
                .thenCompose(ledger -> doneOnceOnDisks(ledger, "the setting is changed"));
    }

    /** The rule spares the runs of which a disk knows more than the ledger, until they are recovered. */
    public void tick(Ledger ledger, long nowMs, RecoveryHandler recovery) {
        adoptHolds(ledger);
        var _ = repeatTombstones();
        RetentionRule rule = ledger.deletions().rule();
        long elapsedMs = nowMs - countedUntilMs;
        boolean knowsArchive = ledger.deletions().safeguards().archive().isSet();
        if (!ledger.deletions().ruleRuns()) {
            countedUntilMs = nowMs;
        } else if (elapsedMs
                >= Math.clamp(rule.keepMs() / STEPS_PER_PERIOD, SHORTEST_STEP.toMillis(), LONGEST_STEP.toMillis())) {
            countedUntilMs = nowMs;
            var age = new Entry.Age(rule.clockMs(), rule.clockMs() + elapsedMs, spared(ledger, recovery));
            var _ = (knowsArchive ? CompletableFuture.completedFuture(false) : ports.folderNamesArchive())
                    .thenComposeAsync(
                            isNew -> commit(isNew ? new Entry.AwaitArchive(false) : age, "by the retention rule"),
                            term.loop());
        }
    }

    /** A hold that only a run's record has, as after an upgrade, would not keep a disk from obeying a tombstone. */
    private void adoptHolds(Ledger ledger) {
        if (adoption.isDone()) {
            // A hold that stands, or has been released, never comes to be lacking.
            List<RunRecord> changed =
                    ledger.table().changedSince(adoption.isCompletedExceptionally() ? RunTable.EMPTY : searched);
            searched = ledger.table();
            Holds holds = ledger.deletions().tombstones().holds();
            adoption = CompletableFuture.completedFuture(true);
            if (changed.stream().anyMatch(holds::lackAnyOf)) {
                adoption = term.commit(new Entry.AdoptHolds())
                        .thenCompose(after -> indexes.sync(after.deletions().tombstones()));
            }
        }
    }

    /** Nothing else in a log says that a change to them was committed, and a recovery may find every index damaged. */
    private CompletableFuture<?> repeatTombstones() {
        Tombstones committed = term.ledger().deletions().tombstones();
        if (!committed.equals(repeated) || repetition.isCompletedExceptionally()) {
            repetition = term.commitLarge(new Entry.AddTombstones(committed));
        }
        repeated = committed;
        return repetition;
    }

    private CompletableFuture<Reply> doneOnceOnDisks(Ledger ledger, String deed) {
        return repeatTombstones()
                .thenCompose(_ -> indexes.sync(ledger.deletions().tombstones()))
                .thenApply(synced -> synced
                        ? new Reply.Done()
                        : new Reply.NotYet(deed + ", but too few of the voters' disks have noted that"));
    }

    private static List<Long> reportedAs(Boolean whole, Request.Archived report, Ledger ledger) {
        return ledger.runs().stream()
                .filter(run -> !run.isRunning() && whole.equals(report.isWhole().get(run.identity())))
                .map(RunRecord::id)
                .toList();
    }

    private CompletableFuture<Ledger> commit(Entry entry, String cause) {
        List<RunRecord> before = term.ledger().runs();
        return term.commit(entry).thenApply(ledger -> {
            before.stream()
                    .filter(run -> !(entry instanceof Entry.Delete(String identity))
                            || run.identity().equals(identity))
                    .filter(run -> ledger.run(run.id()).isEmpty())
                    .forEach(run -> LOG.info("run {} ({}) is deleted {}", run.id(), run.identity(), cause));
            return ledger;
        });
    }

    private static List<Holds.Hold> seenBy(Request.Hold hold, Ledger ledger) {
        return Objects.requireNonNullElse(
                hold.seen(), ledger.deletions().tombstones().holds().placedOn(hold.identity()));
    }

    private static Reply noSuchRun(String identity) {
        return new Reply.Refused("there is no run " + identity + "; it may have been deleted");
    }
}
