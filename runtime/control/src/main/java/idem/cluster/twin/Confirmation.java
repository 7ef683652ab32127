package idem.cluster.twin;

import idem.cluster.ledger.Roster;
import idem.cluster.ledger.RunRecord;
import idem.engine.coordinator.Coordinator;
import idem.engine.coordinator.HistoryPoll;
import idem.engine.run.ResultList;
import idem.engine.run.RunCommand;
import idem.engine.run.SavedResult;
import idem.engine.trace.ResultTrace;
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
    private static final long MOST_POLL_NS = 10_000_000_000L;

    private static final int MOST_NAMED = 3;

    /** One of the two runs. */
    public record Side(RunRecord run, Coordinator coordinator) {}

    private @Nullable RunRecord latestTwin;
    private @Nullable String disagreement;

    /** When each published the result that they disagree about, by its own clock. The cause is before that. */
    private long publishedUs = Long.MAX_VALUE;

    private long twinPublishedUs = Long.MAX_VALUE;
    private long agreedUntilNs;
    private boolean hasTwinClaimedAll;
    private boolean haveEndedAlike;

    /**
     * Cuts a command down to the first of its results, as far as the twin has the same. The shard will offer the rest again.
     * It returns nothing if that would neither save a result nor let the shard go on.
     */
    public Optional<RunCommand.Save> agreedPart(RunCommand.Save save, List<SavedResult> saved) {
        List<SavedResult> agreed = save.results().stream()
                .takeWhile(result -> isClaimed(result, save.traces()))
                .toList();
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
        hasTwinClaimedAll = twin.coordinator().hasOutcome();
        if (disagreement == null) {
            agreedUntilNs = nowNs;
            compareEnds(run.coordinator(), twin.coordinator());
            return Optional.empty();
        }
        Optional<HistoryPoll.Findings> own = run.coordinator().pollHistories(publishedUs);
        Optional<HistoryPoll.Findings> other = twin.coordinator().pollHistories(twinPublishedUs);
        boolean isPolled = own.isPresent() && other.isPresent();
        if (!isPolled && nowNs - agreedUntilNs < MOST_POLL_NS) {
            return Optional.empty();
        }
        List<String> first = isPolled ? locate(own.get(), other.get(), roster) : List.of();
        String place = first.isEmpty()
                ? "no object's history shows where that began; the run is on " + ownersOf(run, roster)
                        + ", and its twin on " + ownersOf(twin, roster)
                : "the first object that differs is " + String.join("; then ", first);
        return Optional.of("it disagrees with its twin, so a processor or a compiler has erred: " + disagreement + "; "
                + place + "; only results that both computed were saved, so check those machines and submit it again");
    }

    private boolean isClaimed(SavedResult result, List<ResultTrace> traces) {
        if (latestTwin == null || disagreement != null) {
            return false;
        }
        List<SavedResult> claims = ResultList.find(Set.of(result.name()), latestTwin.claims());
        if (claims.isEmpty() && hasTwinClaimedAll) {
            disagreement = "only the run published " + result.name();
        } else if (!claims.isEmpty() && !claims.getFirst().sha256().equals(result.sha256())) {
            disagreement = "they published different bytes as " + result.name();
        }
        if (disagreement != null) {
            publishedUs = timeOf(result, traces);
            twinPublishedUs = timeOf(result, latestTwin.state().trace().results());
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

    private static long timeOf(SavedResult result, List<ResultTrace> traces) {
        return traces.stream()
                .filter(trace -> trace.name().equals(result.name()))
                .mapToLong(ResultTrace::publishedUs)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private static List<String> locate(HistoryPoll.Findings run, HistoryPoll.Findings twin, Roster roster) {
        return Difference.between(run, twin).stream()
                .limit(MOST_NAMED)
                .map(one -> run.histories().get(one.object()).name() + " by its request " + one.byRequest() + ", on "
                        + roster.describeMachine(run.nodeOf().applyAsInt(one.object())) + " and on "
                        + roster.describeMachine(twin.nodeOf().applyAsInt(one.object())))
                .toList();
    }

    private static String ownersOf(Side side, Roster roster) {
        int[] nodes = IntStream.of(side.run().state().execution().nodes())
                .distinct()
                .sorted()
                .toArray();
        return nodes.length > MOST_NAMED
                ? nodes.length + " nodes"
                : IntStream.of(nodes).mapToObj(roster::describeMachine).collect(Collectors.joining(", "));
    }
}
