package idem.cluster.ledger;

import idem.cluster.transport.ClusterGeneration;
import idem.engine.checkpoint.Layer;
import idem.engine.ports.BlobRef;
import idem.engine.run.Fallback;
import idem.engine.trace.RunTrace;
import idem.verifier.stored.Tag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/**
 * The control group's whole state.
 *
 * @param version how many entries have been applied
 * @param generation the latest whose recovery has ended
 * @param lastRun the highest number that a run has had, or may have had
 * @param runs in the order of their numbers, which may have gaps
 * @param moved the holders of each durable blob that repair has moved, by its hash
 */
public record Ledger(
        @Tag(1) long version,
        @Tag(2) ClusterGeneration generation,
        @Tag(3) long lastRun,
        @Tag(4) Roster roster,
        @Tag(5) List<RunRecord> runs,
        @Tag(6) Map<String, List<Integer>> moved,
        @Tag(7) PartialEntries pieces,
        @Tag(30) Deletions deletions,
        @Tag(45) RecentCommands commands) {
    public static final Ledger EMPTY = new Ledger(
            0,
            ClusterGeneration.FIRST,
            0,
            Roster.EMPTY,
            List.of(),
            Map.of(),
            PartialEntries.NONE,
            Deletions.NONE,
            RecentCommands.NONE);

    /** A trace is larger than the list of results that it describes, so only so many stopped runs keep theirs. */
    static final int TRACES_KEPT = 16;

    private static final int INPUTS_KEPT = 2;

    public Ledger {
        runs = RunTable.of(runs);
        deletions = Objects.requireNonNullElse(deletions, Deletions.NONE);
        commands = Objects.requireNonNullElse(commands, RecentCommands.NONE);
    }

    public Ledger apply(Entry entry) {
        long next = version + 1;
        return switch (entry) {
            case Entry.Join join -> with(roster.join(join.who(), next));
            case Entry.JoinAhead join -> with(roster.joinAhead(join.who(), next));
            case Entry.Suspect suspect -> with(roster.move(suspect.nodes(), NodeState.LIVE, NodeState.SUSPECTED, next));
            case Entry.Revive revive -> with(roster.move(revive.nodes(), NodeState.SUSPECTED, NodeState.LIVE, next));
            case Entry.Drain drain -> with(roster.drain(drain, next));
            case Entry.Leave leave -> with(roster.leave(leave.node(), next));
            case Entry.Forget gone -> with(roster.forget(gone, next));
            case Entry.Rescale rescale -> with(roster.with(rescale.scale()));
            case Entry.Remove remove -> with(roster.remove(remove.disk(), next));
            case Entry.Forfeit forfeit -> with(roster.forfeit(forfeit.disk(), forfeit.inARow(), next));
            case Entry.Accounted found -> with(roster.account(found.node(), found.account(), next));
            case Entry.TermBegun term ->
                with(roster.with(roster.leaderHistory().begin(term.nonce(), next)))
                        .holding(Bases.withoutDisputesBetweenBuilds(table()));
            case Entry.TwoHistories met ->
                with(roster.with(roster.leaderHistory().fork(met.node())));
            case Entry.WentBack _ -> with(roster.withRestored(true));
            case Entry.Unanswered silent -> with(roster.missing(silent.nodes()));
            case Entry.Submit submit -> submit(submit);
            case Entry.Advance advance -> advance(advance);
            case Entry.Move move -> move(List.of(move));
            case Entry.MoveAll all -> move(all.moves());
            case Entry.Trim trim -> trim(trim);
            case Entry.SkipRuns skip -> with(roster).numberingFrom(Math.max(lastRun, skip.lastRun()));
            case Entry.Restore restore -> apply(new Entry.RestoreAll(List.of(restore), false));
            case Entry.RestoreAll all -> {
                Ledger restored = withNothingArchived().restoreAll(all.parts());
                yield (all.renews() ? restored.renewingChangesSince(this) : restored).showingHolds();
            }
            case Entry.Mend mend ->
                runWithIdentity(mend.identity())
                        .map(run -> with(run.after(mend)))
                        .orElseGet(() -> with(roster));
            case Entry.EndRecovery end ->
                new Ledger(
                        next,
                        end.generation(),
                        lastRun,
                        end.unmarked() ? roster : roster.recover(next, end.atMs()),
                        runs,
                        moved,
                        pieces,
                        deletions,
                        commands);
            case Entry.Piece piece -> add(piece);
            case Entry.Import change -> take(change);
            case Entry.Reissue reissue -> reissue(reissue.changes());
            case Entry.Rewire rewire -> rewire(rewire);
            case Entry.Delete delete -> with(roster).deleting(runWithIdentity(delete.identity()).stream());
            case Entry.AddTombstones added -> with(roster).without(added.tombstones());
            case Entry.Hold hold ->
                runWithIdentity(hold.identity())
                        .map(run -> with(run.after(hold)).showingHolds())
                        .orElseGet(() -> with(roster));
            case Entry.ChangeHold hold ->
                runWithIdentity(hold.identity())
                        .map(run -> with(roster).changingHold(run, hold))
                        .orElseGet(() -> with(roster));
            case Entry.AdoptHolds _ ->
                with(roster)
                        .without(Tombstones.NONE.with(
                                deletions.tombstones().holds().adopting(runs)));
            case Entry.Retain retain -> with(deletions.after(retain));
            case Entry.SuspendDeletions(long suspension) -> with(deletions.suspendedAs(suspension));
            case Entry.ColdStart(long suspension) -> with(deletions.afterColdStart(suspension, lastRun));
            case Entry.Archived archived ->
                archived.archive() == deletions.safeguards().archive().id()
                                && !deletions.safeguards().archive().isDisputed()
                        ? with(deletions.after(archived))
                        : with(roster);
            case Entry.Safeguard change ->
                with(roster)
                        .without(Tombstones.NONE.with(
                                deletions.safeguards().changedBy(change.asked(), change.replaces(), change.atMs())));
            case Entry.AwaitArchive doubt -> awaitArchive(doubt.disputes());
            case Entry.Age age -> age(age);
            case Entry.Once once ->
                commands.include(once.nonce())
                        ? with(roster)
                        : apply(once.change()).remembering(once.nonce());
        };
    }

    /** Returns the {@link #runs}, with the ways to find some of them. */
    public RunTable table() {
        return RunTable.of(runs);
    }

    public Optional<RunRecord> run(long id) {
        return table().numbered(id);
    }

    public Optional<RunRecord> runWithIdentity(String identity) {
        return table().withIdentity(identity);
    }

    /** Returns the run that an earlier submission with this identity, with the same key or as the same run's twin has made. */
    public Optional<RunRecord> runFor(String identity, Origin origin) {
        return runWithIdentity(identity)
                .or(() -> Stream.concat(
                                table().withKey(origin.booking().key()).stream(),
                                table().twinsOf(origin.checks().twinOf()).stream())
                        .min(Comparator.comparingLong(RunRecord::id)));
    }

    /** Lists the runs that have not stopped, with those that are queued. */
    public List<RunRecord> running() {
        return table().running();
    }

    /** Adds the holders that repair has recorded. They don't replace its own, which may be from a later run. */
    public BlobRef locate(BlobRef blob) {
        List<Integer> holders = moved.get(blob.sha256());
        return holders == null ? blob : blob.alsoOn(holders);
    }

    /**
     * Lists the blobs that must be kept, where they are now. What can't be computed again comes first. Content that was
     * stored more than once, as by equal runs, is listed once with all of its holders.
     */
    public List<BlobRef> durableBlobs() {
        Map<String, BlobRef> blobs = new LinkedHashMap<>();
        namedBlobs().forEach(blob -> blobs.merge(blob.sha256(), blob, (one, other) -> one.alsoOn(other.holders())));
        return blobs.values().stream().map(this::locate).toList();
    }

    /** Does as {@link #durableBlobs}, but leaves out the input that is kept only in case a later run has the same. */
    public List<BlobRef> neededBlobs() {
        return withoutInputOf(table().ofKind(RunTable.Kind.STOPPED_WITH_INPUT).stream())
                .durableBlobs();
    }

    /** Lists the blobs of the running runs' committed checkpoints and fallbacks, each once. */
    public List<BlobRef> layers() {
        Map<String, BlobRef> blobs = new LinkedHashMap<>();
        running().stream()
                .flatMap(run -> run.state().execution().layersInUse())
                .filter(layer -> !layer.isInitial())
                .map(Layer::blob)
                .forEach(blob -> blobs.merge(blob.sha256(), blob, (one, other) -> one.alsoOn(other.holders())));
        return List.copyOf(blobs.values());
    }

    /** Returns the hashes of those {@link #layers} that the servers must have. */
    public Set<String> fallbackLayers() {
        return running().stream()
                .flatMap(run -> run.state().execution().fallbacks().stream())
                .flatMap(Fallback::blobs)
                .map(BlobRef::sha256)
                .collect(Collectors.toSet());
    }

    private Stream<BlobRef> namedBlobs() {
        Stream<BlobRef> results = runs.stream().flatMap(run -> run.state().resultBlobs());
        return Stream.concat(results, runs.stream().flatMap(RunRecord::blobs));
    }

    private Ledger with(Roster nextRoster) {
        return new Ledger(version + 1, generation, lastRun, nextRoster, runs, moved, pieces, deletions, commands);
    }

    private Ledger remembering(long nonce) {
        return new Ledger(
                version, generation, lastRun, roster, runs, moved, pieces, deletions, commands.with(nonce, version));
    }

    private Ledger under(RetentionRule rule) {
        return with(deletions.under(rule));
    }

    private Ledger with(Deletions next) {
        return new Ledger(version + 1, generation, lastRun, roster, runs, moved, pieces, next, commands);
    }

    /** A recovery may add to a run that is archived, or give its number to another. */
    private Ledger withNothingArchived() {
        return new Ledger(
                version, generation, lastRun, roster, runs, moved, pieces, deletions.withNothingArchived(), commands);
    }

    private Ledger awaitArchive(boolean disputes) {
        Safeguards known = deletions.safeguards();
        if (!known.archive().isSet()) {
            return under(deletions.rule().awaitingArchive());
        }
        Ledger next = with(roster).withNothingArchived();
        return disputes ? next.without(Tombstones.NONE.with(known.withArchiveDisputed())) : next;
    }

    private Ledger age(Entry.Age age) {
        if (!deletions.rule().isOn() || deletions.rule().clockMs() != age.fromMs()) {
            return with(roster);
        }
        RetentionRule later = deletions.rule().at(age.toMs(), runs);
        return under(later)
                .deleting(runs.stream()
                        .filter(run -> run.id() > deletions.doubtedUpTo())
                        .filter(run -> later.hasExpired(run) && !age.spared().contains(run.identity())));
    }

    private Ledger deleting(Stream<RunRecord> chosen) {
        List<RunRecord> gone = Deletions.deletable(chosen, this);
        return gone.isEmpty() ? this : without(Tombstones.of(gone));
    }

    private Ledger changingHold(RunRecord run, Entry.ChangeHold asked) {
        return without(
                Tombstones.NONE.with(deletions.tombstones().holds().changed(run, Twins.partnerOf(run, runs), asked)));
    }

    /** A run that a recovery has found may come with another history's last word on its hold. */
    private Ledger showingHolds() {
        return deletions.tombstones().holds().equals(Holds.NONE) ? this : without(Tombstones.NONE);
    }

    private Ledger without(Tombstones tombstones) {
        Tombstones all = deletions.tombstones().plus(tombstones);
        Predicate<RunRecord> goes = run -> all.cover(run.identity(), run.serial());
        List<RunRecord> gone = runs.stream().filter(goes).toList();
        RunTable kept = table().without(gone).changed(all.holds()::shownOn);
        return new Ledger(
                version,
                generation,
                Math.max(lastRun, tombstones.numbers().highest()),
                roster,
                kept,
                movesAfterDeleting(gone, kept),
                pieces,
                deletions.adding(tombstones, gone),
                commands);
    }

    /** Repair counts the holders that any run names, so a blob that is shared may by now have only those of a run that goes. */
    private Map<String, List<Integer>> movesAfterDeleting(List<RunRecord> gone, List<RunRecord> kept) {
        if (gone.isEmpty()) {
            return moved;
        }
        Map<String, BlobRef> freed = new HashMap<>();
        gone.stream()
                .flatMap(RunRecord::blobs)
                .forEach(blob -> freed.merge(blob.sha256(), locate(blob), (one, other) -> one.alsoOn(other.holders())));
        Map<String, List<Integer>> inherited = new HashMap<>();
        kept.stream().flatMap(RunRecord::blobs).forEach(blob -> {
            BlobRef shared = freed.get(blob.sha256());
            if (shared != null && !blob.holders().containsAll(shared.holders())) {
                inherited.put(blob.sha256(), shared.holders());
            }
        });
        return sharedMoves().minusAll(freed.keySet()).plusAll(inherited);
    }

    private Ledger add(Entry.Piece piece) {
        PartialEntries more = pieces.with(piece);
        return more.wholeOf(piece)
                .map(whole -> holding(more.without(piece.whole())).apply(whole))
                .orElseGet(() -> holding(more).with(roster));
    }

    private Ledger holding(PartialEntries nextPieces) {
        return new Ledger(version, generation, lastRun, roster, runs, moved, nextPieces, deletions, commands);
    }

    /** Adds a run, or replaces the one with its number. */
    private Ledger with(RunRecord run) {
        return with(roster).holding(run);
    }

    private Ledger holding(RunRecord run) {
        RunTable next = table().with(run);
        RunTable marked = run.isRunning() ? next : Bases.spreadingDisputes(next);
        return new Ledger(
                        version,
                        generation,
                        Math.max(lastRun, run.id()),
                        roster,
                        marked,
                        moved,
                        pieces,
                        // The archive must hear of a new dispute before the retention rule leaves it the only record.
                        marked.changedSince(next).isEmpty() ? deletions : deletions.withNothingArchived(),
                        commands)
                .alignedWith(run.id());
    }

    private Ledger alignedWith(long changedRun) {
        return run(changedRun)
                .flatMap(run -> Twins.consequenceOf(run, runs))
                .map(this::holding)
                .orElse(this);
    }

    private Ledger reissue(List<QueueTicket.Change> changes) {
        var next = new Ledger(
                version + 1,
                generation,
                lastRun,
                roster,
                QueueTransitions.reissue(table(), changes),
                moved,
                pieces,
                deletions,
                commands);
        for (QueueTicket.Change change : changes) {
            next = next.alignedWith(change.run());
        }
        return next;
    }

    private Ledger submit(Entry.Submit submit) {
        return runFor(submit.identity(), submit.origin()).isPresent() || deletions.mayInclude(submit)
                ? with(roster)
                : with(RunRecord.submitted(
                        lastRun + 1,
                        submit,
                        submit.origin().with(Bases.grant(submit.origin(), this)),
                        running().isEmpty()));
    }

    /** Leaves out those of some parts, in their order, that would add nothing to this ledger. */
    public List<Entry.Restore> lackedOf(List<Entry.Restore> parts) {
        List<Entry.Restore> lacked = new ArrayList<>();
        Ledger before = this;
        for (Entry.Restore part : parts) {
            Ledger after = before.restore(part);
            Ledger known = before;
            if (!after.table().changedSince(known.table()).stream()
                    .allMatch(run ->
                            known.run(run.id()).filter(run::addsNothingTo).isPresent())) {
                lacked.add(part);
                before = after;
            }
        }
        return lacked;
    }

    private Ledger restoreAll(List<Entry.Restore> parts) {
        Ledger next = this;
        for (Entry.Restore part : parts) {
            next = next.restore(part);
        }
        return with(roster).holding(next.table()).numberingFrom(next.lastRun);
    }

    /** A run that starts again, or gains results or an end, may stop before the rule next looks, since a recovery suspends that. */
    private Ledger renewingChangesSince(Ledger before) {
        Deletions next = deletions.under(deletions.rule().renewing(table().changedSince(before.table())));
        return new Ledger(version, generation, lastRun, roster, runs, moved, pieces, next, commands);
    }

    private Ledger numberingFrom(long last) {
        return new Ledger(version, generation, last, roster, runs, moved, pieces, deletions, commands);
    }

    private Ledger restore(Entry.Restore entry) {
        String identity = entry.run().identity();
        boolean arriving = entry.moreFollows()
                && runWithIdentity(identity).map(RunRecord::isArriving).orElse(true);
        Ledger added = (entry.revives() ? reviving(entry.run(), entry.start()) : this)
                .restore(entry.run(), entry.startInAnyFormat());
        Ledger next = added.runWithIdentity(identity)
                .filter(run -> entry.keepsEnd() && run.isRunning() && run.recomputing())
                .map(run -> added.holding(Recomputation.knowingEnd(run, entry.run())))
                .orElse(added);
        boolean cancelled = entry.keepsCancel()
                && (entry.run().isCancelled()
                        || runWithIdentity(identity)
                                .filter(RunRecord::isCancelled)
                                .isPresent());
        return next.runWithIdentity(identity)
                .filter(run -> run.cutShort() && (arriving || cancelled))
                .map(run -> next.holding(arriving ? run.arriving() : run.cancelled()))
                .orElse(next);
    }

    /** Puts a run that was cut short back in the queue, now that its start is found. Its twin would fail it, so that goes until the recovery adds it again. */
    private Ledger reviving(RunListing found, @Nullable RunStart start) {
        RunRecord known = runWithIdentity(found.identity())
                .filter(run -> run.cutShort() && !run.isCancelled() && !run.isTwin())
                .orElse(null);
        if (known == null
                || start == null
                || !start.isWaiting()
                || found.origin() == null
                || !start.suits(found.origin())) {
            return this;
        }
        RunRecord queued = RunRecord.queuedAgain(known.id(), found, start).with(known.lifecycle());
        RunTable next = table().without(table().twinsOf(known.identity()))
                .with(queued.with(queued.state().adding(known.listing().confirmed())));
        return new Ledger(version, generation, lastRun, roster, next, moved, pieces, deletions, commands);
    }

    /** A run keeps its number, unless that is not known, or a history that had forgotten the run gave it to another. */
    private Ledger restore(RunListing found, @Nullable RunStart start) {
        if (deletions.tombstones().cover(found)) {
            return with(roster);
        }
        long number =
                found.number() != RunListing.NO_NUMBER && run(found.number()).isEmpty() ? found.number() : lastRun + 1;
        Optional<RunRecord> known = runWithIdentity(found.identity()).map(run -> run.with(found.lifecycle()));
        if (start == null || found.origin() == null || !start.suits(found.origin())) {
            return with(known.map(run -> run.completedBy(found)).orElseGet(() -> RunRecord.restored(number, found)));
        }
        RunRecord run = known.orElseGet(() ->
                start.isWaiting() ? RunRecord.queuedAgain(number, found, start) : RunRecord.restored(number, found));
        return with(Recomputation.complete(run, found, start));
    }

    private Ledger advance(Entry.Advance advance) {
        RunRecord run = run(advance.run()).filter(RunRecord::isRunning).orElse(null);
        if (run == null) {
            return with(roster);
        }
        return advancedTo(run.after(advance.command()));
    }

    private Ledger rewire(Entry.Rewire rewire) {
        return run(rewire.run())
                .filter(run -> run.isAdmitted()
                        && !run.isRepeat()
                        && run.origin().earlierBuilds().size() == rewire.earlierBuilds())
                .map(run -> with(run.after(rewire.rewiring())).withoutUnwantedMoves(this))
                .orElseGet(() -> with(roster));
    }

    private Ledger take(Entry.Import change) {
        RunRecord before = run(change.run().id()).orElse(change.run());
        RunRecord after = change.appliedTo(before.state());
        return before.isRunning() ? advancedTo(after) : with(after);
    }

    private Ledger advancedTo(RunRecord advanced) {
        Ledger next = with(advanced);
        return advanced.isRunning()
                ? next
                : next.withoutOldInput(advanced.id()).withoutUnwantedMoves(this).withoutOldTraces(advanced.id());
    }

    /** The input of the latest runs to have stopped stays, so that a run with much the same need not send it again. */
    private Ledger withoutOldInput(long justStopped) {
        return withoutInputOf(table().ofKind(RunTable.Kind.STOPPED_WITH_INPUT).reversed().stream()
                .sorted(Comparator.comparing(run -> run.id() != justStopped))
                .skip(INPUTS_KEPT));
    }

    private Ledger withoutInputOf(Stream<RunRecord> chosen) {
        return replacing(chosen.map(run -> run.with(run.state().withInput(List.of()))));
    }

    private Ledger withoutOldTraces(long justStopped) {
        return replacing(table().ofKind(RunTable.Kind.STOPPED_WITH_TRACE).reversed().stream()
                .filter(run -> run.id() != justStopped)
                .skip(TRACES_KEPT - 1)
                .map(run -> run.with(run.state().withTrace(RunTrace.EMPTY))));
    }

    private Ledger replacing(Stream<RunRecord> changed) {
        return holding(table().withAll(changed.toList()));
    }

    private Ledger holding(RunTable next) {
        return new Ledger(version, generation, lastRun, roster, next, moved, pieces, deletions, commands);
    }

    /**
     * A run that stops no longer needs its plan and initial state, but another run may have stored the same bytes.
     * Finding that out takes a pass over all results, which is spared unless repair has moved some of them.
     */
    private Ledger withoutUnwantedMoves(Ledger before) {
        if (moved.isEmpty()
                || countMovedBesideResults(before.table().changedSince(table()))
                        == countMovedBesideResults(table().changedSince(before.table()))) {
            return this;
        }
        Map<String, List<Integer>> wanted = new HashMap<>(moved);
        wanted.keySet().retainAll(namedBlobs().map(BlobRef::sha256).collect(Collectors.toSet()));
        return new Ledger(version, generation, lastRun, roster, runs, wanted, pieces, deletions, commands);
    }

    private long countMovedBesideResults(List<RunRecord> some) {
        return some.stream()
                .flatMap(RunRecord::blobsBesideResults)
                .filter(blob -> moved.containsKey(blob.sha256()))
                .count();
    }

    private Ledger move(List<Entry.Move> moves) {
        PMap<String, List<Integer>> nextMoved = sharedMoves();
        for (Entry.Move move : moves) {
            nextMoved = nextMoved.plus(move.sha256(), move.holders());
        }
        return new Ledger(version + 1, generation, lastRun, roster, runs, nextMoved, pieces, deletions, commands);
    }

    /** Versions of the ledger share this map, so a change to it takes logarithmic time. */
    private PMap<String, List<Integer>> sharedMoves() {
        return moved instanceof PMap<String, List<Integer>> shared ? shared : HashTreePMap.from(moved);
    }

    /** The plan and the packs of a running run keep their references, which its hosts have. Repair finds out what those lack. */
    private Ledger trim(Entry.Trim trim) {
        UnaryOperator<List<Integer>> without =
                holders -> holders.stream().filter(disk -> disk != trim.disk()).toList();
        Predicate<BlobRef> isTrimmed = blob -> trim.hashes().contains(blob.sha256());
        UnaryOperator<BlobRef> change = blob ->
                isTrimmed.test(blob) ? new BlobRef(blob.sha256(), blob.size(), without.apply(blob.holders())) : blob;
        RunTable nextRuns = table().changed(run -> run.blobs().anyMatch(isTrimmed) ? run.withSavedBlobs(change) : run);
        PMap<String, List<Integer>> nextMoved = sharedMoves();
        for (String sha256 : trim.hashes()) {
            List<Integer> holders = moved.get(sha256);
            nextMoved = holders == null ? nextMoved : nextMoved.plus(sha256, without.apply(holders));
        }
        return new Ledger(version + 1, generation, lastRun, roster, nextRuns, nextMoved, pieces, deletions, commands);
    }
}
