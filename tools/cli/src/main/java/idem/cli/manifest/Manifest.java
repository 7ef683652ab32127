package idem.cli.manifest;

import idem.cluster.ledger.InputHashes;
import idem.cluster.ledger.Origin;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import idem.verifier.outcome.Outcome;
import idem.verifier.outcome.TapeFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The record of a run. Only its identity and its checks depend on where or when the run took place, so the rest of a cluster's
 * manifest is the reference's, byte for byte.
 *
 * @param identity of a run on a cluster, which no other has; null for the reference
 * @param checks how a cluster guarded the run against wrong bits, a word for each way, and one for each run that it reused or read
 * @param results the SHA-256 of each, by its name
 * @param account null if the run had not finished: it was cancelled, was stopped by an error, or was still going
 */
public record Manifest(
        @Nullable String identity,
        List<String> checks,
        Provenance provenance,
        Map<String, String> results,
        @Nullable Account account) {
    private static final String CONFIRMED = "confirmed";
    private static final String SPOT_CHECKS = "spot-checks";
    private static final String AUDIT = "audit";
    private static final String DISPUTED = "disputed";
    private static final String STARTED_AGAIN = "started-again";
    private static final String BASE = "base=";
    private static final String INPUT_FROM = "input-from=";

    public Manifest {
        results = new TreeMap<>(results);
    }

    /** Describes a run that nothing has checked. */
    public Manifest(
            @Nullable String identity, Provenance provenance, Map<String, String> results, @Nullable Account account) {
        this(identity, List.of(), provenance, results, account);
    }

    /**
     * Describes a run by what a cluster keeps of it. If it has started again on another build, and has neither finished nor saved anything
     * there, that build has not shown that it gives these results. So the one that saved them is named.
     */
    public static Manifest of(
            String identity,
            Origin origin,
            InputHashes inputs,
            List<SavedResult> saved,
            List<String> checks,
            @Nullable Outcome outcome) {
        Map<String, String> results = new TreeMap<>();
        saved.forEach(result -> results.put(result.name(), result.sha256()));
        Optional<Origin.EarlierBuild> saver = origin.earlierBuilds().stream()
                .filter(earlier -> outcome == null && !saved.isEmpty() && earlier.results() >= saved.size())
                .findFirst();
        boolean isFirstBuild =
                saver.isPresent() && saver.get().equals(origin.earlierBuilds().getFirst());
        return new Manifest(
                identity,
                checks.stream()
                        .filter(word -> !(isFirstBuild && word.equals(STARTED_AGAIN)))
                        .toList(),
                new Provenance(
                        origin.name(),
                        origin.jar().sha256(),
                        saver.map(Origin.EarlierBuild::codeSha256).orElse(origin.codeSha256()),
                        origin.jdk(),
                        saver.map(Origin.EarlierBuild::build).orElse(origin.build()),
                        inputs.byName(),
                        inputs.settings(),
                        inputs.entry()),
                results,
                outcome == null ? null : Account.of(outcome));
    }

    /**
     * Returns the {@link #checks} of a run on a cluster.
     *
     * @param areAllProven whether all its results are known to have been saved. No twin vouches for one that a recovery only found.
     */
    public static List<String> checksOf(Origin origin, String error, boolean areAllProven) {
        List<String> words = new ArrayList<>();
        if (origin.checks().confirm() && areAllProven) {
            words.add(CONFIRMED);
        }
        if (origin.checks().spot()) {
            words.add(SPOT_CHECKS);
        }
        if (origin.checks().audit()) {
            words.add(AUDIT);
        }
        if (origin.booking().reuse().isGranted()) {
            words.add(BASE + origin.booking().reuse().base());
        }
        // Only a client vouches for these, so none may end its word or its line.
        origin.booking().notes().fromRuns().forEach(run -> words.add(INPUT_FROM + run.replaceAll("[^\\w-]", "?")));
        if (!origin.earlierBuilds().isEmpty()) {
            words.add(STARTED_AGAIN);
        }
        if (RunState.disputesResults(error)) {
            words.add(DISPUTED);
        }
        return words;
    }

    /**
     * Says whether a later record of the same run is only what is left of this one, as it is once the disks with the receipt, the
     * input's hashes or some results are gone.
     */
    public boolean outweighs(Manifest later) {
        boolean hasAll = results.entrySet().containsAll(later.results.entrySet())
                && provenance
                        .inputs()
                        .entrySet()
                        .containsAll(later.provenance.inputs().entrySet())
                && (account != null || later.account == null)
                && checks.containsAll(later.checks);
        boolean hasMore = (later.account == null && (account != null || results.size() > later.results.size()))
                || (later.provenance.inputs().isEmpty() && !provenance.inputs().isEmpty());
        return hasAll && hasMore;
    }

    /** Says whether {@link #checksOf} could have given these {@link #checks}. */
    public boolean hasPossibleChecks() {
        Set<String> possible = Set.of(isConfirmed() ? CONFIRMED : SPOT_CHECKS, AUDIT, STARTED_AGAIN, DISPUTED);
        boolean mayReuse = !isConfirmed() && !hasTapes();
        return checks.stream()
                .allMatch(word ->
                        possible.contains(word) || word.startsWith(INPUT_FROM) || (mayReuse && word.startsWith(BASE)));
    }

    /** Returns the identities of the run and of the one that it reused, as far as there are any. */
    List<String> selfAndBase() {
        return Stream.concat(
                        Stream.ofNullable(identity),
                        checks.stream()
                                .filter(word -> word.startsWith(BASE))
                                .map(word -> word.substring(BASE.length())))
                .toList();
    }

    public boolean isConfirmed() {
        return checks.contains(CONFIRMED);
    }

    /** Says whether an earlier build than the one that is named had submitted the run, and so supplied a bundled example's classes. */
    public boolean hasStartedAgain() {
        return checks.contains(STARTED_AGAIN);
    }

    public boolean isDisputed() {
        return checks.contains(DISPUTED);
    }

    public boolean hasTapes() {
        return checks.contains(AUDIT);
    }

    /** Returns the {@link #results} that the program has published. */
    public Map<String, String> published() {
        Map<String, String> own = new TreeMap<>(results);
        own.keySet().removeIf(name -> hasTapes() && TapeFormat.isTape(name));
        return own;
    }

    /** Returns the other {@link #results}. */
    public Map<String, String> tapes() {
        Map<String, String> tapes = new TreeMap<>(results);
        tapes.keySet().removeAll(published().keySet());
        return tapes;
    }
}
