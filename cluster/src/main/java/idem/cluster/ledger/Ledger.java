package idem.cluster.ledger;

import idem.engine.ports.BlobRef;
import idem.engine.run.SavedResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The control group's whole state.
 *
 * @param version how many entries have been applied
 * @param moved the holders of each lasting blob that repair has moved, by its hash
 */
public record Ledger(long version, Roster roster, List<RunRecord> runs, Map<String, List<Integer>> moved) {
    public static final Ledger EMPTY = new Ledger(0, Roster.EMPTY, List.of(), Map.of());

    public Ledger apply(Entry entry) {
        long next = version + 1;
        return switch (entry) {
            case Entry.Join join -> with(roster.join(join.who(), next));
            case Entry.Suspect suspect -> with(roster.move(suspect.nodes(), Standing.LIVE, Standing.SUSPECTED, next));
            case Entry.Revive revive -> with(roster.move(revive.nodes(), Standing.SUSPECTED, Standing.LIVE, next));
            case Entry.Drain drain -> with(roster.drain(drain.disk(), drain.draining(), next));
            case Entry.Remove remove -> with(roster.remove(remove.disk(), next));
            case Entry.Forfeit forfeit -> with(roster.forfeit(forfeit.disk(), forfeit.inARow(), next));
            case Entry.Submit submit -> new Ledger(next, roster, submit(submit), moved);
            case Entry.Advance advance -> advance(advance);
            case Entry.Move move -> new Ledger(next, roster, runs, move(move));
        };
    }

    public Optional<RunRecord> run(long id) {
        return id >= 1 && id <= runs.size() ? Optional.of(runs.get((int) id - 1)) : Optional.empty();
    }

    public Optional<RunRecord> runWithToken(String token) {
        return runs.stream().filter(run -> run.token().equals(token)).findAny();
    }

    public List<RunRecord> running() {
        return runs.stream().filter(RunRecord::isRunning).toList();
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
    public List<BlobRef> lastingBlobs() {
        Map<String, BlobRef> blobs = new LinkedHashMap<>();
        namedBlobs().forEach(blob -> blobs.merge(blob.sha256(), blob, (one, other) -> one.alsoOn(other.holders())));
        return blobs.values().stream().map(this::locate).toList();
    }

    /** Returns every holder that {@link #lastingBlobs} lists for some content, since repair relies on any of them. */
    public List<Integer> holdersOf(String sha256) {
        return namedBlobs()
                .filter(blob -> blob.sha256().equals(sha256))
                .flatMap(blob -> locate(blob).holders().stream())
                .distinct()
                .toList();
    }

    private Stream<BlobRef> namedBlobs() {
        Stream<BlobRef> results =
                runs.stream().flatMap(run -> run.state().results().stream()).map(SavedResult::blob);
        Stream<BlobRef> others = runs.stream()
                .flatMap(run -> Stream.concat(
                        run.state().lastingBlobs().stream(),
                        Stream.of(run.origin().jar(), run.origin().inputs())));
        return Stream.concat(results, others);
    }

    private Ledger with(Roster nextRoster) {
        return new Ledger(version + 1, nextRoster, runs, moved);
    }

    private List<RunRecord> submit(Entry.Submit submit) {
        if (runWithToken(submit.token()).isPresent()) {
            return runs;
        }
        List<RunRecord> next = new ArrayList<>(runs);
        next.add(new RunRecord(runs.size() + 1L, submit.token(), submit.origin(), submit.state()));
        return next;
    }

    private Ledger advance(Entry.Advance advance) {
        RunRecord run = run(advance.run()).filter(RunRecord::isRunning).orElse(null);
        if (run == null) {
            return with(roster);
        }
        var advanced =
                new RunRecord(run.id(), run.token(), run.origin(), run.state().apply(advance.command()));
        List<RunRecord> nextRuns = new ArrayList<>(runs);
        nextRuns.set((int) run.id() - 1, advanced);
        var next = new Ledger(version + 1, roster, nextRuns, moved);
        return advanced.isRunning() ? next : next.withoutUnwantedMoves();
    }

    /** A run that stops no longer needs its plan and initial state, but another run may have stored the same bytes. */
    private Ledger withoutUnwantedMoves() {
        Map<String, List<Integer>> wanted = new HashMap<>(moved);
        wanted.keySet().retainAll(namedBlobs().map(BlobRef::sha256).collect(Collectors.toSet()));
        return new Ledger(version, roster, runs, wanted);
    }

    private Map<String, List<Integer>> move(Entry.Move move) {
        Map<String, List<Integer>> next = new HashMap<>(moved);
        next.put(move.sha256(), move.holders());
        return next;
    }
}
