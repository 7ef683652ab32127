package idem.engine.run;

import idem.engine.errors.Errors;
import idem.engine.partition.PlacementOrder;
import idem.engine.ports.BlobRef;
import idem.engine.trace.RunTrace;
import idem.verifier.stored.Tag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/**
 * Everything that the control group holds about one run. It is immutable, and a function of the log alone.
 *
 * @param plan the program's classes and layout
 * @param packs the shards as the wiring left them, and last what the plan was checked against; like the shards' records, they are dropped when the run stops
 * @param line how the shards should first be placed
 * @param results in the order saved; entries are only ever added
 * @param trace what the results waited for, which has no bearing on anything else
 * @param outcome an encoded {@link idem.verifier.outcome.Outcome}, once the run has finished; it stays, as does the error, while the run is computed again
 * @param error why the run failed, or empty; one that has finished has failed too if an object halted or was left waiting
 * @param openChunks the chunks of results that are not yet saved, by their hashes
 * @param input the chunks of the files that its objects read; they stay for a while once it has stopped, for later runs
 * @param wiringInput what another build needs to wire it again: a list of the input's files, and then the chunks of those that only the wiring read; they are dropped when the run stops
 * @param outOfOrder the names of the results that a recovery has added while it runs, which may have gaps between them
 */
public record RunState(
        @Tag(1) Phase phase,
        @Tag(2) BlobRef plan,
        @Tag(3) List<BlobRef> packs,
        @Tag(4) PlacementOrder line,
        @Tag(5) ExecutionState execution,
        @Tag(6) List<SavedResult> results,
        @Tag(7) RunTrace trace,
        @Tag(8) @Nullable BlobRef outcome,
        @Tag(9) String error,
        @Tag(10) Map<String, BlobRef> openChunks,
        @Tag(11) List<BlobRef> input,
        @Tag(12) List<BlobRef> wiringInput,
        @Tag(13) Set<String> outOfOrder,
        @Tag(14) Skipping skipping) {
    /** Ends the error of a run that a replay disagrees with. Stored errors are known by it, so it never changes. */
    public static final String EITHER_IS_WRONG = ", so the program or a machine is not deterministic; what was saved"
            + " is kept, but may be the wrong one of the two, so check it with `idem verify` before you use it";

    public RunState {
        results = ResultList.of(results);
        skipping = Objects.requireNonNullElse(skipping, Skipping.NONE);
    }

    /** Says whether a run that has failed with this error may have saved wrong results. */
    public static boolean disputesResults(String error) {
        return error.endsWith(EITHER_IS_WRONG);
    }

    public static RunState submitted(BlobRef plan, List<BlobRef> packs, int shards) {
        return new RunState(
                Phase.RUNNING,
                plan,
                List.copyOf(packs),
                PlacementOrder.EMPTY,
                ExecutionState.unplaced(shards),
                List.of(),
                RunTrace.EMPTY,
                null,
                "",
                Map.of(),
                List.of(),
                List.of(),
                Set.of(),
                Skipping.NONE);
    }

    public RunState along(PlacementOrder firstLine) {
        return edited(draft -> draft.line = firstLine);
    }

    public RunState withTrace(RunTrace nextTrace) {
        return edited(draft -> draft.trace = nextTrace);
    }

    public RunState withInput(List<BlobRef> chunks) {
        return edited(draft -> draft.input = chunks);
    }

    public RunState withWiringInput(List<BlobRef> blobs) {
        return edited(draft -> draft.wiringInput = blobs);
    }

    public RunState with(Skipping next) {
        return with(plan, next);
    }

    /** Gives a run that has not begun a plan with the same packs. */
    public RunState with(BlobRef nextPlan, Skipping next) {
        return edited(draft -> {
            draft.plan = nextPlan;
            draft.skipping = next;
        });
    }

    /** Has a run that has not begun skip nothing, for a reason. */
    public RunState withWholePlan(String why) {
        return with(
                Objects.requireNonNullElse(skipping.wholePlan(), plan),
                skipping.whole(skipping.report().givenUp(why)));
    }

    /** Takes the run back to its beginning, with another plan. Its results stay, so what it publishes is compared with them. */
    public RunState rewired(BlobRef nextPlan, List<BlobRef> nextPacks, int shards, PlacementOrder nextLine) {
        return edited(draft -> {
            draft.plan = nextPlan;
            draft.packs = nextPacks;
            draft.line = nextLine;
            draft.execution = execution.restarted(shards);
            draft.openChunks = Map.of();
            draft.skipping = skipping.rewired();
        });
    }

    /** Returns the state in which the run would be submitted with its present plan, with other references to the same bytes. */
    public RunState asSubmitted(UnaryOperator<BlobRef> change) {
        return submitted(
                        change.apply(plan),
                        packs.stream().map(change).toList(),
                        execution.shards().size())
                .along(line)
                .withInput(input.stream().map(change).toList())
                .withWiringInput(wiringInput.stream().map(change).toList())
                .with(skipping.withBlobs(change));
    }

    /** Does as {@link #rewired}, from a state that was {@link #submitted}, and even if the run has finished. It keeps its outcome. */
    public RunState restartedFrom(RunState start) {
        return start.with(execution.restarted(start.execution.shards().size()), results)
                .withOutOfOrder(outOfOrder)
                .withTrace(trace)
                .foreseeing(outcome, error);
    }

    /** Notes how a running run has already finished once. */
    public RunState foreseeing(@Nullable BlobRef finalOutcome, String trouble) {
        return edited(draft -> {
            draft.outcome = finalOutcome;
            draft.error = trouble;
        });
    }

    /** Says whether a result or the outcome has no holder, which is how a recovery marks what it did not find. */
    public boolean lacksBytes() {
        return (outcome != null && outcome.holders().isEmpty())
                || resultBlobs().anyMatch(blob -> blob.holders().isEmpty());
    }

    public RunState withResults(List<SavedResult> nextResults) {
        return with(execution, nextResults);
    }

    /** Adds the results whose names are new. One that is known, but has no holder, takes that of the same bytes. */
    public RunState adding(List<SavedResult> more) {
        ResultList next = ResultList.of(results).adding(more);
        Set<String> names = new HashSet<>(outOfOrder);
        next.subList(results.size(), next.size()).forEach(result -> names.add(result.name()));
        return with(execution, next).withOutOfOrder(names);
    }

    /** Changes the references to the results, the outcome and the input, which must go on naming the same bytes. */
    public RunState withSavedBlobs(UnaryOperator<BlobRef> change) {
        List<SavedResult> next = ResultList.of(results).withBlobs(change);
        Map<String, BlobRef> open = new HashMap<>(openChunks);
        open.replaceAll((_, chunk) -> change.apply(chunk));
        return edited(draft -> {
            draft.results = next;
            draft.outcome = outcome == null ? null : change.apply(outcome);
            draft.openChunks = open;
            draft.input = input.stream().map(change).toList();
            draft.wiringInput = wiringInput.stream().map(change).toList();
            draft.skipping = skipping.withBlobs(change);
        });
    }

    /** Takes the run off all nodes. A coordinator places it again, from its checkpoints. */
    public RunState withoutOwners() {
        return with(execution.withoutOwners(), results);
    }

    /** Gives the run the results and the end of one that has {@link #stopped}, and keeps its trace and its counts. */
    public RunState stoppedAs(RunState other) {
        return with(execution, other.results).stop(other.phase, other.outcome, other.error);
    }

    /** Makes a run that has stopped, of which nothing else is left. */
    public static RunState stopped(Phase phase, List<SavedResult> results, @Nullable BlobRef outcome, String error) {
        return submitted(new BlobRef("", 0, List.of()), List.of(), 0).edited(draft -> {
            draft.phase = phase;
            draft.results = results;
            draft.outcome = outcome;
            draft.error = error;
        });
    }

    /**
     * Returns the state after {@code command}. Nothing changes a run that has stopped. It never throws, since every voter
     * would do so, at every replay of the log.
     */
    public RunState apply(RunCommand command) {
        if (phase != Phase.RUNNING) {
            return this;
        }
        try {
            return after(command);
        } catch (RuntimeException e) {
            String kind = command.getClass().getSimpleName();
            Errors.report("the ledger's change of a run", e);
            return stop(Phase.FAILED, null, "its log has a " + kind + " that does not fit it, which is a bug in Idem");
        }
    }

    public int recoveries() {
        return execution.recoveries();
    }

    public long committedEpoch() {
        return execution.committed();
    }

    /** Returns the number of the node that runs a shard, or -1. */
    public int ownerOf(int shard) {
        return shard < execution.shards().size()
                ? execution.shards().get(shard).owner().node()
                : -1;
    }

    /** See {@link ResultList#blobs}. */
    public Stream<BlobRef> resultBlobs() {
        return ResultList.of(results).blobs();
    }

    /** Lists the blobs that must be kept and repaired, the most precious first. */
    public List<BlobRef> durableBlobs() {
        List<BlobRef> blobs = new ArrayList<>(resultBlobs().toList());
        if (outcome != null) {
            blobs.add(outcome);
        }
        if (phase == Phase.RUNNING) {
            blobs.add(plan);
            blobs.addAll(packs);
            blobs.addAll(wiringInput);
            blobs.addAll(openChunks.values());
        }
        blobs.addAll(input);
        skipping.blobs().forEach(blobs::add);
        return blobs;
    }

    private RunState after(RunCommand command) {
        return switch (command) {
            case RunCommand.Reassign reassign ->
                with(execution.reassign(reassign), results)
                        .traced(() ->
                                reassign.epoch() == execution.epoch() ? trace.withLosses(reassign.losses()) : trace);
            case RunCommand.BeginFallback _ -> with(execution.beginFallback(), results);
            case RunCommand.SecureFallback secure -> with(execution.secureFallback(secure), results);
            case RunCommand.Commit commit -> with(execution.commit(commit), results);
            case RunCommand.Save save -> save(save);
            case RunCommand.Note note -> traced(() -> trace.withSetbacks(note.setbacks()));
            case RunCommand.Keep keep -> withOpenChunks(keep.chunks(), List.of());
            case RunCommand.Finish finish ->
                with(skipping.stopped(finish.profiles())).stop(Phase.FINISHED, finish.outcome(), "");
            case RunCommand.RunWhole whole ->
                skipping.isSmaller() ? withWholePlan(whole.why()).fromBeginning() : this;
            case RunCommand.Probed probed ->
                skipping.isProbing() ? afterProbe(probed.isSame()).fromBeginning() : this;
            case RunCommand.FinishInTrouble finish -> stop(Phase.FINISHED, finish.outcome(), finish.trouble());
            case RunCommand.Fail fail -> stop(Phase.FAILED, null, fail.why());
            case RunCommand.Cancel _ -> stop(Phase.CANCELLED, null, "");
        };
    }

    private RunState save(RunCommand.Save command) {
        if (!execution.isCurrent(command.shard(), command.incarnation())) {
            return this;
        }
        ResultList known = ResultList.of(results);
        for (SavedResult again : command.results()) {
            SavedResult saved = known.named(again.name());
            if (saved != null && !again.sha256().equals(saved.sha256())) {
                return stop(
                        Phase.FAILED,
                        null,
                        "a replay published " + saved.name() + " with other bytes than were saved" + EITHER_IS_WRONG);
            }
        }
        ResultList next = known.adding(command.results());
        // A replay may have cut a saved result in other places, and another result may share one of those chunks.
        List<BlobRef> nowSaved = command.results().stream()
                .filter(_ -> !openChunks.isEmpty())
                .flatMap(result -> Objects.requireNonNull(next.named(result.name())).chunks().stream())
                .toList();
        return with(execution, next).traced(() -> trace.with(command.traces())).withOpenChunks(List.of(), nowSaved);
    }

    private RunState traced(Supplier<RunTrace> next) {
        return withTrace(Errors.orElse("the trace of a run", next, () -> trace));
    }

    private RunState afterProbe(boolean isSame) {
        Skipping.Smaller next = isSame ? skipping.ifSame() : skipping.ifNot();
        return next == null
                ? withWholePlan(skipping.report().whyNot())
                : with(next.plan(), skipping.running(next, Objects.requireNonNull(skipping.wholePlan())));
    }

    private RunState fromBeginning() {
        return with(execution.restarted(execution.shards().size()), results)
                .withOpenChunks(List.of(), List.copyOf(openChunks.values()));
    }

    /** Versions of the state share the map, so this takes logarithmic time for each chunk. */
    private RunState withOpenChunks(List<BlobRef> added, List<BlobRef> removed) {
        PMap<String, BlobRef> open =
                openChunks instanceof PMap<String, BlobRef> shared ? shared : HashTreePMap.from(openChunks);
        for (BlobRef chunk : added) {
            open = open.plus(
                    chunk.sha256(), open.getOrDefault(chunk.sha256(), chunk).alsoOn(chunk.holders()));
        }
        PMap<String, BlobRef> left =
                open.minusAll(removed.stream().map(BlobRef::sha256).toList());
        return edited(draft -> draft.openChunks = left);
    }

    private RunState with(ExecutionState nextExecution, List<SavedResult> nextResults) {
        return edited(draft -> {
            draft.execution = nextExecution;
            draft.results = nextResults;
        });
    }

    private RunState withOutOfOrder(Set<String> names) {
        return edited(draft -> draft.outOfOrder = names);
    }

    private RunState stop(Phase last, @Nullable BlobRef finalOutcome, String why) {
        return edited(draft -> {
            draft.phase = last;
            draft.packs = List.of();
            draft.line = PlacementOrder.EMPTY;
            draft.execution = execution.withoutShards();
            draft.outcome = finalOutcome;
            draft.error = why;
            draft.openChunks = Map.of();
            draft.wiringInput = List.of();
            draft.outOfOrder = Set.of();
            draft.skipping = skipping.stopped(skipping.profiles());
        });
    }

    private RunState edited(Consumer<Draft> edit) {
        var draft = new Draft(this);
        edit.accept(draft);
        return draft.toState();
    }
}
