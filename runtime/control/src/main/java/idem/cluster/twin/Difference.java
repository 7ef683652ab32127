package idem.cluster.twin;

import idem.engine.coordinator.HistorySurvey;
import idem.engine.protocol.TurnEnd;
import idem.verifier.outcome.History;
import idem.verifier.outcome.Milestones;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * An object that differs between a run and its twin.
 *
 * @param byRequest they had parted by the end of this request, counted from 1
 */
record Difference(int object, long byRequest) {
    /** One side's sums less the other's. A shard that moves counts from zero again, but until then this stays the same. */
    private record Lead(long sent, long sentHash) {}

    /** Lists the objects that are seen to differ, beginning with the one that seems to have done so first. */
    static List<Difference> between(HistorySurvey.Findings run, HistorySurvey.Findings twin) {
        Map<Difference, TurnEnd> twinsTurns = new HashMap<>();
        twin.turns().forEach(turn -> twinsTurns.put(at(turn), turn));
        List<TurnEnd> shared = run.turns().stream()
                .filter(turn -> twinsTurns.containsKey(at(turn)))
                .sorted(Comparator.comparingLong(TurnEnd::timeUs))
                .toList();
        Set<Integer> named = new HashSet<>();
        Map<Integer, Lead> leads = new HashMap<>();
        List<Difference> inTurns = new ArrayList<>();
        for (TurnEnd turn : shared) {
            TurnEnd other = twinsTurns.getOrDefault(at(turn), turn);
            var lead = new Lead(turn.sent() - other.sent(), turn.sentHash() - other.sentHash());
            Lead before = Objects.requireNonNullElse(leads.put(turn.object(), lead), new Lead(0, 0));
            boolean sentOtherwise = lead.sent == before.sent && lead.sentHash != before.sentHash;
            if ((sentOtherwise || turn.history() != other.history()) && named.add(turn.object())) {
                inTurns.add(at(turn));
            }
        }
        boolean logsShowTheParting = !inTurns.isEmpty() && !inTurns.getFirst().equals(at(shared.getFirst()));
        List<Difference> inHistories = logsShowTheParting ? List.of() : inHistories(run.histories(), twin.histories());
        return inHistories.isEmpty() ? inTurns : inHistories;
    }

    private static Difference at(TurnEnd turn) {
        return new Difference(turn.object(), turn.served());
    }

    /** Histories have no times, so the first is the object that had parted after the least share of its requests. */
    private static List<Difference> inHistories(List<History> run, List<History> twin) {
        return IntStream.range(0, Math.min(run.size(), twin.size()))
                .mapToObj(id -> inHistory(id, run.get(id), twin.get(id)))
                .flatMap(Optional::stream)
                .sorted(Comparator.comparingDouble(
                        found -> found.byRequest / (run.get(found.object).served() + 1.0)))
                .toList();
    }

    private static Optional<Difference> inHistory(int id, History one, History other) {
        long nextSample = Milestones.requestAt(Milestones.agreeing(one.milestones(), other.milestones()) + 1);
        if (nextSample <= Math.min(one.served(), other.served())) {
            return Optional.of(new Difference(id, nextSample));
        }
        boolean areLevel = one.served() == other.served() && one.hash() != 0 && other.hash() != 0;
        return areLevel && one.hash() != other.hash()
                ? Optional.of(new Difference(id, one.served()))
                : Optional.empty();
    }
}
