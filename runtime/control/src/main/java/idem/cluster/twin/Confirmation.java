package idem.cluster.twin;

import idem.cluster.ledger.Roster;
import idem.cluster.ledger.RunRecord;
import idem.engine.coordinator.Coordinator;
import idem.engine.run.ResultList;
import idem.engine.run.RunCommand;
import idem.engine.run.SavedResult;
import idem.engine.trace.ResultTrace;
import idem.verifier.outcome.History;
import idem.verifier.outcome.Outcome;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares one run with its twin, on the leader. The twin never waits: the ledger notes the hash of each of its results. The run
 * may save only what matches those, and may finish only once both have ended alike.
 *
 * <p>It keeps nothing that the next leader can't find again, since a shard offers a result until that is saved. Only the
 * coordinators' loop may call it.
 */
public final class Confirmation {
    /** A shard that is in a call which can't be suspended does not say how far it has got. */
    private static final long MOST_SURVEY_NS = 10_000_000_000L;

    private static final int MOST_NAMED = 3;

    /** One of the two runs. */
    public record Side(RunRecord run, Coordinator coordinator) {}

    private @Nullable RunRecord latestTwin;
    private @Nullable String disagreement;
    private long agreedUntilNs;
    private boolean haveEndedAlike;

    /**
     * Cuts a command down to the first of its results, as far as the twin has the same. The shard will offer the rest again.
     * It returns nothing if that would neither save a result nor let the shard go on.
     */
    public Optional<RunCommand.Save> agreedPart(RunCommand.Save save, List<SavedResult> saved) {
        List<SavedResult> agreed =
                save.results().stream().takeWhile(this::isClaimed).toList();
        if (agreed.size() == save.results().size()) {
            return Optional.of(save);
        }
        Set<String> names = agreed.stream().map(SavedResult::name).collect(Collectors.toSet());
        List<ResultTrace> traces = save.traces().stream()
                .filter(trace -> names.contains(trace.name()))
                .toList();
        return ResultList.find(names, saved).size() == names.size()
                ? Optional.empty()
                : Optional.of(new RunCommand.Save(save.shard(), save.incarnation(), agreed, traces));
    }

    /** Takes the latest records, and returns why the run must fail, if it must. */
    public Optional<String> review(Side run, Side twin, Roster roster, long nowNs) {
        latestTwin = twin.run();
        if (disagreement == null) {
            agreedUntilNs = nowNs;
            compareEnds(run.coordinator(), twin.coordinator());
            return Optional.empty();
        }
        Optional<List<History>> own = run.coordinator().historiesSoFar();
        Optional<List<History>> other = twin.coordinator().historiesSoFar();
        if (own.isPresent() && other.isPresent()) {
            return Optional.of(failure(locate(Difference.between(own.get(), other.get()), run, twin, roster)));
        }
        return nowNs - agreedUntilNs > MOST_SURVEY_NS
                ? Optional.of(failure(locate(List.of(), run, twin, roster)))
                : Optional.empty();
    }

    private boolean isClaimed(SavedResult result) {
        if (latestTwin == null || disagreement != null) {
            return false;
        }
        List<SavedResult> claims = ResultList.find(Set.of(result.name()), latestTwin.claims());
        if (claims.isEmpty() && latestTwin.state().course().ended()) {
            disagreement = "only the run published " + result.name();
        } else if (!claims.isEmpty() && !claims.getFirst().sha256().equals(result.sha256())) {
            disagreement = "they published different bytes as " + result.name();
        }
        return !claims.isEmpty() && disagreement == null;
    }

    private void compareEnds(Coordinator run, Coordinator twin) {
        if (!haveEndedAlike && run.hasOutcome() && twin.hasOutcome()) {
            Outcome own = run.outcome();
            Outcome other = twin.outcome();
            haveEndedAlike =
                    own.receipt().equals(other.receipt()) && own.report().equals(other.report());
            disagreement = haveEndedAlike ? null : "they ended differently";
        }
        run.setMayFinish(haveEndedAlike);
    }

    private String failure(String place) {
        return "it disagrees with its twin, so a processor or a compiler has erred: " + disagreement + "; " + place
                + "; only results that both computed were saved, so check those machines and submit it again";
    }

    private static String locate(List<Difference> found, Side run, Side twin, Roster roster) {
        if (found.isEmpty()) {
            return "no object's history shows where that began; the run is on " + ownersOf(run, roster)
                    + ", and its twin on " + ownersOf(twin, roster);
        }
        List<String> first = found.stream()
                .limit(MOST_NAMED)
                .map(one -> one.object() + " by its request " + one.byRequest() + ", on "
                        + describe(run.coordinator().ownerOfObject(one.id()), roster) + " and on "
                        + describe(twin.coordinator().ownerOfObject(one.id()), roster))
                .toList();
        return "the first object that differs is " + String.join("; then ", first);
    }

    private static String ownersOf(Side side, Roster roster) {
        int[] nodes = IntStream.of(side.run().state().course().nodes())
                .distinct()
                .sorted()
                .toArray();
        return nodes.length > MOST_NAMED
                ? nodes.length + " nodes"
                : IntStream.of(nodes).mapToObj(node -> describe(node, roster)).collect(Collectors.joining(", "));
    }

    private static String describe(int node, Roster roster) {
        return roster.disks().stream()
                .filter(record -> record.node() == node)
                .map(record -> "machine " + record.who().machine() + " (" + record.address() + ")")
                .findAny()
                .orElse("a node that has gone");
    }
}
