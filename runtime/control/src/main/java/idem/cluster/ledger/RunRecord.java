package idem.cluster.ledger;

import idem.cluster.transport.RunSerial;
import idem.cluster.transport.RunTag;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.ResultList;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import idem.verifier.stored.Tag;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A run.
 *
 * @param id its number, which counts up from 1. A cluster that is restored from a backup may give a number twice.
 * @param identity drawn at random by the client, so no other run anywhere has it, and a submission that is sent twice
 *     makes one run
 * @param cutShort whether a recovery found the run, but not its end
 * @param unconfirmed the names of the results that a recovery found with no proof that they had been saved
 * @param recomputing whether a recovery found that it had finished, and had it run since some of its bytes were gone
 * @param claims what a running twin has published. They are no results: no client is told of them, and their bytes are not kept.
 * @param disputer the number of a run that shares remembered tasks with this one and has disagreed with itself, or 0
 */
public record RunRecord(
        @Tag(1) long id,
        @Tag(2) String identity,
        @Tag(3) Origin origin,
        @Tag(4) RunState state,
        @Tag(5) boolean cutShort,
        @Tag(6) Set<String> unconfirmed,
        @Tag(12) boolean recomputing,
        @Tag(20) QueueTicket ticket,
        @Tag(60) List<SavedResult> claims,
        @Tag(30) Lifecycle lifecycle,
        @Tag(61) long disputer) {
    private static final String CUT_SHORT = "the control group was lost, and no disk holds a whole record of this run;"
            + " the results that were found stand, but submit it again for the rest";

    /** Stored records are known by this error, so it never changes. */
    private static final String ARRIVING =
            "a recovery has added only a part of this run; run `idem cluster recover` again";

    public RunRecord {
        ticket = Objects.requireNonNullElse(ticket, QueueTicket.ALONE);
        lifecycle = Objects.requireNonNullElse(lifecycle, Lifecycle.NONE);
    }

    static RunRecord submitted(long id, Entry.Submit submit, Origin origin, boolean alone) {
        QueueTicket ticket = alone ? QueueTicket.ALONE : QueueTicket.QUEUED;
        RunSerial serial = submit.leadersNonce() == 0 ? RunSerial.NONE : new RunSerial(submit.leadersNonce(), id);
        return new RunRecord(
                id,
                submit.identity(),
                origin,
                Bases.firstState(submit.state(), origin.booking().reuse()),
                false,
                Set.of(),
                false,
                ticket,
                List.of(),
                Lifecycle.of(serial).withSerialInDoubt(submit.mayFollowAnotherTry()),
                0);
    }

    /** Makes a run that waits in the queue again, as {@code start} shows that it did. It has no results yet. */
    static RunRecord queuedAgain(long id, RunListing listing, RunStart start) {
        var submit = new Entry.Submit(
                listing.identity(), Objects.requireNonNull(listing.origin()), Objects.requireNonNull(start.state()));
        return submitted(id, submit, submit.origin(), false)
                .with(listing.lifecycle())
                .with(new QueueTicket(true, start.attempt(), false));
    }

    /** Makes a stopped run. Its checkpoints are no use: its senders have trimmed their logs up to a later one. */
    static RunRecord restored(long id, RunListing listing) {
        Map<String, SavedResult> byName = new LinkedHashMap<>();
        listing.results().forEach(result -> byName.merge(result.name(), result, SavedResult::orMended));
        RunListing.Stop stop = listing.wholeStop().orElse(new RunListing.Stop(Phase.FAILED, null, CUT_SHORT, 0));
        return new RunRecord(
                id,
                listing.identity(),
                Objects.requireNonNullElse(listing.origin(), Origin.UNKNOWN),
                RunState.stopped(
                        stop.phase(),
                        List.copyOf(byName.values()),
                        stop.outcome(),
                        Verdict.of(stop.why()).ownError()),
                listing.wholeStop().isEmpty(),
                listing.unconfirmed().stream().map(SavedResult::name).collect(Collectors.toSet()),
                false,
                QueueTicket.ALONE,
                List.of(),
                listing.lifecycle(),
                listing.disputer());
    }

    /** Says whether it has yet to stop. It may be queued. */
    public boolean isRunning() {
        return state.phase() == Phase.RUNNING;
    }

    public boolean isQueued() {
        return isRunning() && ticket.queued();
    }

    /** Says whether it is to have hosts and a coordinator. */
    public boolean isAdmitted() {
        return isRunning() && !ticket.queued();
    }

    /** Says whether it has finished before, and runs only to make good a loss. */
    public boolean isRepeat() {
        return isRunning() && state.outcome() != null;
    }

    /** Says whether it may save only what a twin agrees with. A repeat is held to the hashes on which the two have agreed. */
    public boolean needsTwin() {
        return origin.checks().confirm() && !isRepeat();
    }

    /** Says whether the ledger had forgotten it, and a recovery has yet to add the rest. */
    public boolean isArriving() {
        return cutShort && state.error().equals(ARRIVING);
    }

    RunRecord arriving() {
        return with(RunState.stopped(Phase.FAILED, state.results(), null, ARRIVING));
    }

    boolean isCancelled() {
        return state.phase() == Phase.CANCELLED;
    }

    /** Lists a run that was cut short as cancelled, which it is known to have been. A later recovery may still add to it. */
    RunRecord cancelled() {
        return with(state.stoppedAs(RunState.stopped(Phase.CANCELLED, state.results(), null, "")));
    }

    /** Says why a run that has stopped has failed, or is not to be trusted. It is empty if neither. */
    public String error() {
        return new Verdict(state.error(), disputer).why();
    }

    /** Keeps its mark if the {@code run} is 0. */
    RunRecord alsoDisputedBy(long run) {
        return run == 0 ? this : disputedBy(run);
    }

    RunRecord disputedBy(long run) {
        return new RunRecord(
                id, identity, origin, state, cutShort, unconfirmed, recomputing, ticket, claims, lifecycle, run);
    }

    public RunSerial serial() {
        return lifecycle.serial();
    }

    public boolean isTwin() {
        return origin.checks().isTwin();
    }

    /** Returns the state as its coordinator is to see it, for which a twin's claims are saved results. */
    public RunState coordinatedState() {
        return isTwin() ? state.withResults(claims) : state;
    }

    /** Returns how packets name its present attempt. */
    public long tag() {
        return RunTag.of(id, identity, ticket.attempt() + origin.earlierBuilds().size());
    }

    public RunListing listing() {
        List<SavedResult> all = state.results();
        Predicate<SavedResult> isDoubtful = result -> unconfirmed.contains(result.name());
        var stop = new RunListing.Stop(
                isRepeat() ? Phase.FINISHED : state.phase(),
                state.outcome(),
                error(),
                state.results().size());
        return new RunListing(
                id,
                identity,
                origin.equals(Origin.UNKNOWN) ? null : origin,
                (isRunning() && !isRepeat()) || cutShort ? null : stop,
                unconfirmed.isEmpty() ? all : ResultList.of(all.stream().filter(isDoubtful.negate())),
                unconfirmed.isEmpty()
                        ? List.of()
                        : all.stream().filter(isDoubtful).toList(),
                lifecycle);
    }

    /** Lists the durable blobs that it names. */
    public Stream<BlobRef> blobs() {
        return Stream.concat(state.durableBlobs().stream(), origin.blobs());
    }

    Stream<BlobRef> blobsBesideResults() {
        return with(state.withResults(List.of())).blobs();
    }

    RunRecord withSavedBlobs(UnaryOperator<BlobRef> change) {
        return new RunRecord(
                id,
                identity,
                origin.withBlobs(change),
                state.withSavedBlobs(change),
                cutShort,
                unconfirmed,
                recomputing,
                ticket,
                claims,
                lifecycle,
                disputer);
    }

    RunRecord after(RunCommand command) {
        RunState next = namingBuildsIfFailed(
                Recomputation.keepingEndOf(state, coordinatedState().apply(command)));
        if (next.phase() == Phase.RUNNING && !next.plan().equals(state.plan())) {
            // Hosts and coordinators keep their plan, so the next one is another attempt.
            QueueTicket again = ticket.startedOver().on(ticket.terms());
            return with(next).with(ticket.queued() ? again : again.admitted(ticket.shared()));
        }
        if (!isTwin()) {
            return with(next);
        }
        boolean goesOn = next.phase() == Phase.RUNNING;
        // The run that it confirms keeps the same input for later runs.
        RunState kept = next.withResults(List.of()).withInput(goesOn ? next.input() : List.of());
        return new RunRecord(
                id,
                identity,
                origin,
                kept,
                cutShort,
                unconfirmed,
                recomputing,
                ticket,
                goesOn ? next.results() : List.of(),
                lifecycle,
                disputer);
    }

    RunRecord after(Rewiring next) {
        return new RunRecord(
                id,
                identity,
                origin.after(next, state.results().size()),
                state.rewired(next.plan(), next.packs(), next.shards(), next.line()),
                cutShort,
                unconfirmed,
                recomputing,
                ticket,
                claims,
                lifecycle,
                disputer);
    }

    RunRecord after(Entry.Mend mend) {
        ResultList own = ResultList.of(state.results());
        List<SavedResult> moved = mend.results().stream()
                .filter(spare -> {
                    SavedResult known = own.named(spare.name());
                    return known != null
                            && known.sha256().equals(spare.sha256())
                            && !known.content().equals(spare.content());
                })
                .toList();
        return with(state.withResults(own.merging(moved, (_, spare) -> spare)));
    }

    RunRecord after(Entry.Hold hold) {
        return with(new Lifecycle(serial(), hold.reason(), hold.atMs(), false));
    }

    RunRecord showing(List<Holds.Hold> holds) {
        return with(new Lifecycle(serial(), Holds.reasonsOf(holds), lifecycle.holdChangedAtMs() + 1, false, holds));
    }

    /** Keeps whichever hold or release is the later. */
    RunRecord with(Lifecycle other) {
        return new RunRecord(
                id,
                identity,
                origin,
                state,
                cutShort,
                unconfirmed,
                recomputing,
                ticket,
                claims,
                lifecycle.merge(other),
                disputer);
    }

    RunRecord with(RunState next) {
        return new RunRecord(
                id, identity, origin, next, cutShort, unconfirmed, recomputing, ticket, claims, lifecycle, disputer);
    }

    RunRecord recomputingIn(RunState next) {
        return new RunRecord(
                id, identity, origin, next, cutShort, unconfirmed, true, ticket, claims, lifecycle, disputer);
    }

    /** An attempt that ends leaves its checkpoints to the next. */
    RunRecord with(QueueTicket next) {
        RunState kept = next.attempt() == ticket.attempt() ? state : state.withoutOwners();
        return new RunRecord(
                id, identity, origin, kept, cutShort, unconfirmed, recomputing, next, claims, lifecycle, disputer);
    }

    /**
     * Adds what a recovery found. A confirmed result never changes. A run that is running is left to run, unless it is
     * known to have stopped: it is then from a backup, since a sound ledger is never behind what is confirmed. One that had
     * finished goes on too if it can make good a loss, and what it publishes is compared with the hashes that were found.
     */
    RunRecord completedBy(RunListing found) {
        if (isRunning() && isTwin()) {
            // It stops with the run that it confirms, which may have to go on.
            return this;
        }
        if (isRunning()) {
            RunState completed = state.adding(found.confirmed());
            boolean gains = completed.results().size() > state.results().size();
            RunListing.Stop stop = found.stop();
            if (stop == null || (!stop.isConfirmed() && !gains)) {
                return with(completed);
            }
            if (stop.phase() == Phase.FINISHED
                    && completed.foreseeing(stop.outcome(), stop.why()).lacksBytes()) {
                return recomputingIn(completed);
            }
        }
        return stoppedAs(found);
    }

    /** A recovery stops each stopped run again, which gives it a plain ticket and other empty arrays. That is no news. */
    boolean addsNothingTo(RunRecord known) {
        return equals(
                known.isRunning()
                        ? known
                        : known.with(known.state.stoppedAs(known.state)).with(ticket));
    }

    /** A recovery adds a run a page at a time, so the results that a page does not name are left out of the merge. */
    RunRecord stoppedAs(RunListing found) {
        RunListing own = listing();
        ResultList confirmed = ResultList.of(own.confirmed());
        List<SavedResult> named =
                ResultList.find(found.results().stream().map(SavedResult::name).collect(Collectors.toSet()), confirmed);
        int others = confirmed.size() - named.size();
        RunRecord merged = restored(
                id,
                RunListing.merge(
                        List.of(own.withResults(named, own.unconfirmed()).beyond(others), found.beyond(others))));
        RunState whole = merged.state.withResults(confirmed.merging(merged.state.results(), (_, later) -> later));
        return merged.with(state.stoppedAs(whole)).alsoDisputedBy(disputer);
    }

    private RunState namingBuildsIfFailed(RunState next) {
        if (origin.earlierBuilds().isEmpty() || next.phase() != Phase.FAILED) {
            return next;
        }
        String why = "it had run on " + origin.earlierBuilds().getLast().build() + ", and was started again on "
                + origin.build() + ", which may behave otherwise: " + next.error();
        return next.stoppedAs(RunState.stopped(next.phase(), next.results(), next.outcome(), why));
    }
}
