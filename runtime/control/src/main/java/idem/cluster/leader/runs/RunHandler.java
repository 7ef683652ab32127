package idem.cluster.leader.runs;

import idem.cluster.leader.Term;
import idem.cluster.leader.builds.FirstWirings;
import idem.cluster.leader.builds.PlanCheck;
import idem.cluster.leader.builds.RunRewirer;
import idem.cluster.leader.copies.ReplicationCheck;
import idem.cluster.leader.copies.SaveConfirmer;
import idem.cluster.leader.queue.RunQueue;
import idem.cluster.leader.voters.VoterIndexes;
import idem.cluster.leader.voters.VoterReconfigurer;
import idem.cluster.ledger.BlobTracker;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.IndexUpdate;
import idem.cluster.ledger.Keys;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.OversizedEntryException;
import idem.cluster.ledger.RunRecord;
import idem.cluster.ledger.Tombstones;
import idem.cluster.ledger.Twins;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.engine.ports.BlobRef;
import idem.engine.ports.TooFewCopiesException;
import idem.engine.run.Phase;
import idem.engine.run.Progress;
import idem.engine.run.ResultList;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Answers clients' requests about runs. Every read is confirmed by a quorum first, so none sees the past. Waiting is left to {@link Watches}. */
public final class RunHandler {
    /** So many take only a small part of an entry of the log. */
    private static final int FEW_CHUNKS = 1_000;

    private final Term term;

    private final VoterReconfigurer replicas;
    private final VoterIndexes indexes;
    private final RunQueue queue;
    private final Coordinators coordinators;
    private final RunRewirer rewirer;
    private final ReplicationCheck replicationCheck;
    private final SaveConfirmer confirmations;
    private final PlanCheck planCheck;
    private final RecordingTimes recordings = new RecordingTimes();
    private final BlobTracker tracker;
    private final FirstWirings firstWirings;
    private final PlanShrinker shrinker;

    /** The submissions that are being looked into, by identity. A client asks again long before a large one has been. */
    private final Map<String, CompletableFuture<Reply>> submissions = new HashMap<>();

    public RunHandler(
            Term term,
            VoterReconfigurer replicas,
            VoterIndexes indexes,
            RunQueue queue,
            Coordinators coordinators,
            RunRewirer rewirer,
            ReplicationCheck replicationCheck,
            SaveConfirmer confirmations,
            PlanCheck planCheck,
            BlobTracker tracker,
            FirstWirings firstWirings,
            PlanShrinker shrinker) {
        this.shrinker = shrinker;
        this.firstWirings = firstWirings;
        this.confirmations = confirmations;
        this.planCheck = planCheck;
        this.tracker = tracker;
        this.rewirer = rewirer;
        this.replicationCheck = replicationCheck;
        this.term = term;

        this.replicas = replicas;
        this.indexes = indexes;
        this.queue = queue;
        this.coordinators = coordinators;
    }

    /**
     * Adds a run to the ledger, once its plan has been checked.
     *
     * @param afresh answers the request from the start, as is done after the check, during which much may have changed
     */
    public CompletableFuture<Reply> submit(Request.Submit submit, Supplier<CompletableFuture<Reply>> afresh) {
        if (replicationCheck.awaitsMachines()) {
            return CompletableFuture.completedFuture(
                    new Reply.NotYet("too few of the cluster's first nodes have joined to keep a program safe"));
        }
        // A run that the ledger has stays accepted, whatever has become of its blobs.
        // An entry could follow its deletion in the log, and so begin a run that nobody has checked.
        if (term.ledger().runFor(submit.identity(), submit.origin()).isPresent()) {
            return confirm(submit, CompletableFuture.completedFuture(term.ledger()));
        }
        Optional<String> objection = Twins.objectionTo(submit.origin(), term.ledger())
                .or(() -> queue.limit().objectionTo(submit.origin(), term.ledger()));
        if (objection.isPresent()) {
            return CompletableFuture.completedFuture(new Reply.Refused(objection.get()));
        }
        List<BlobRef> blobs = blobsOf(submit);
        // A recovery since the upload has numbered the disks anew. Nothing would ever say that an unknown one has no
        // copy.
        int lastDisk = term.ledger().roster().disks().stream()
                .mapToInt(NodeRecord::disk)
                .max()
                .orElse(-1);
        List<BlobRef> misplaced = blobs.stream()
                .filter(blob -> blob.holders().stream().anyMatch(disk -> disk > lastDisk))
                .toList();
        if (!misplaced.isEmpty()) {
            return CompletableFuture.completedFuture(new Reply.StoreAgain(misplaced));
        }
        String build = submit.origin().buildId();
        Request.WiringTerms terms = submit.terms();
        boolean hasPlan = terms == null || !terms.isOnly();
        if (hasPlan && submit.state().phase() == Phase.RUNNING && !planCheck.hasPassed(build, submit.state())) {
            return planCheck
                    .vet(build, submit.state(), blobs)
                    .thenCompose(refusal ->
                            refusal.map(CompletableFuture::completedFuture).orElseGet(afresh))
                    .exceptionallyCompose(RunHandler::explain);
        }
        return terms == null
                ? accept(submit)
                : firstWirings.answer(submit, terms, this::accept).exceptionallyCompose(RunHandler::explain);
    }

    public static List<BlobRef> blobsOf(Request.Submit submit) {
        return Stream.concat(submit.origin().blobs(), submit.state().durableBlobs().stream())
                .filter(Origin::isKnown)
                .toList();
    }

    /** Only the list of an input's chunks may outgrow one entry of the log. */
    private CompletableFuture<Ledger> commit(Request.Submit submit) {
        RunState state = submit.state();
        var entry = new Entry.Submit(submit.identity(), submit.origin(), state, term.nonce(), submit.stamp());
        int chunks = state.input().size() + state.wiringInput().size();
        return chunks <= FEW_CHUNKS ? term.commit(entry) : term.commitLarge(entry);
    }

    private CompletableFuture<Reply> accept(Request.Submit submit) {
        submissions.values().removeIf(CompletableFuture::isDone);
        return submissions.computeIfAbsent(
                submit.identity(),
                _ -> confirm(submit, shrinker.firstStateOf(submit).thenCompose(state -> {
                    var planned = new Request.Submit(submit.identity(), submit.origin(), state, submit.stamp());
                    return replicationCheck.name(blobsOf(planned), () -> commit(planned));
                })));
    }

    private CompletableFuture<Reply> confirm(Request.Submit submit, CompletableFuture<Ledger> recorded) {
        return recorded.thenCompose(ledger -> ledger.runWithIdentity(submit.identity())
                        .filter(run -> run.isQueued()
                                || (run.isRunning() && run.state().results().isEmpty()))
                        .map(run -> indexes.sync(run.listing()).thenApply(_ -> ledger))
                        .orElseGet(() -> CompletableFuture.completedFuture(ledger)))
                .thenApply(
                        ledger -> ledger.runFor(submit.identity(), submit.origin())
                                .map(run -> replyTo(submit, run))
                                .orElseGet(
                                        () -> new Reply.Refused(
                                                "run " + submit.identity()
                                                        + (ledger.deletions()
                                                                        .recent()
                                                                        .contains(submit.identity())
                                                                ? " was accepted, and has since been deleted"
                                                                : " may have been accepted, and be among the many that were deleted since; submit it again if you want it"))))
                .exceptionallyCompose(RunHandler::explain);
    }

    /** The run may be that of an earlier submission with the same key. */
    private static Reply replyTo(Request.Submit submit, RunRecord run) {
        boolean isResent = run.identity().equals(submit.identity())
                && (run.origin().submitter().isEmpty()
                        || run.origin().submitter().equals(submit.origin().submitter()));
        return Keys.objectionTo(submit.origin(), run)
                .filter(_ -> !isResent)
                .<Reply>map(Reply.KeyTaken::new)
                .orElseGet(() -> new Reply.Submitted(run.id(), run.serial()));
    }

    private static CompletableFuture<Reply> explain(Throwable failure) {
        if (failure.getCause() instanceof OversizedEntryException oversized) {
            return CompletableFuture.completedFuture(new Reply.Refused("the submission " + oversized.getMessage()));
        }
        List<BlobRef> lacking = TooFewCopiesException.blobsOf(failure);
        return lacking.isEmpty()
                ? CompletableFuture.failedFuture(failure)
                : CompletableFuture.completedFuture(new Reply.StoreAgain(lacking));
    }

    public CompletableFuture<Reply> cancel(long run) {
        return term.commit(new Entry.Advance(run, new RunCommand.Cancel()))
                .thenCompose(ledger -> ledger.run(run)
                        .map(stopped -> confirmCancel(stopped, ledger))
                        .orElseGet(() -> CompletableFuture.completedFuture(noSuchRun(run))));
    }

    private CompletableFuture<Reply> confirmCancel(RunRecord stopped, Ledger ledger) {
        var end = new Request.SyncIndex(List.of(stopped.listing().withResults(List.of(), List.of())), Tombstones.NONE);
        CompletableFuture<Void> spread = stopped.state().phase() == Phase.CANCELLED
                ? indexes.syncOnLiveServers(end, ledger.roster())
                : CompletableFuture.completedFuture(null);
        return confirmations.of(stopped).thenCombine(spread, (_, _) -> new Reply.Done());
    }

    public CompletableFuture<Reply> trace(long id) {
        return term.read()
                .thenApply(ledger -> ledger.run(id)
                        .<Reply>map(run -> new Reply.Traced(run.state().trace()))
                        .orElseGet(() -> noSuchRun(id)));
    }

    /** Must be called whenever the ledger has changed. */
    public void see(Ledger ledger) {
        recordings.see(ledger, term.loop().nanoTime());
    }

    public void tick() {
        firstWirings.tick();
    }

    public RunStatus status(RunRecord run, Ledger ledger) {
        return status(run, ledger, run.state().execution().shards().size());
    }

    private RunStatus status(RunRecord run, Ledger ledger, int ownersListed) {
        RunState state = run.state();

        BlobRef outcome = run.isRunning() ? null : state.outcome();
        return new RunStatus(
                run.id(),
                run.identity(),
                run.origin().withBlobs(blob -> tracker.locate(ledger, blob)),
                tracker.locate(ledger, state.plan()),
                state.phase(),
                state.results().size(),
                run.unconfirmed(),
                state.recoveries(),
                state.execution().rollbacks(),
                state.committedEpoch(),
                run.isAdmitted() ? coordinators.progress(run.id()) : Progress.NONE,
                run.isAdmitted()
                        ? rewirer.blockedReason(run).orElseGet(() -> coordinators.blockedReason(run.id()))
                        : "",
                outcome == null ? null : tracker.locate(ledger, outcome),
                run.isRunning() ? "" : run.error(),
                IntStream.range(0, ownersListed).mapToObj(state::ownerOf).toList(),
                queue.placeOf(run, ledger),
                run.ticket().requeues(),
                queue.schedulingOf(run),
                run.lifecycle().hold(),
                state.skipping().report());
    }

    /** Lists the results in a run's record that a client lacks, with the holders that the {@code ledger} gives them. */
    Reply.Watched page(Request.Watch watch, RunRecord run, Ledger ledger) {
        List<SavedResult> results = run.state().results();
        int first = Math.clamp(watch.knownResults(), 0, results.size());
        List<SavedResult> news = ResultList.of(results)
                .subList(first, Math.min(results.size(), first + IndexUpdate.MOST_RESULTS))
                .withBlobs(chunk -> tracker.locate(ledger, chunk));
        return new Reply.Watched(
                watch.waitMillis() > 0 ? status(run, ledger, 0) : status(run, ledger),
                news,
                recordings.agesMs(
                        run.id(), first, first + news.size(), term.loop().nanoTime()),
                replicas.addresses());
    }

    private static Reply noSuchRun(long run) {
        return Reply.Refused.noSuchRun(run);
    }
}
