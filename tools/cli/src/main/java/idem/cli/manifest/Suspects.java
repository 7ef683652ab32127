package idem.cli.manifest;

import idem.reference.Reference;
import idem.verifier.outcome.History;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The objects whose histories differ, and which of them the difference began at. It spreads along calls and back along
 * replies. An object whose requests all arrived the same got it from no caller, so the search goes on among those that
 * replied to it.
 */
public final class Suspects {
    private static final int MOST_ALTERNATIVES = 5;

    private final Map<Integer, Divergence> byId = new LinkedHashMap<>();
    private final List<int[]> senders;

    /** Takes the senders of each of the reference's objects. */
    public Suspects(Account recorded, Account reference, List<int[]> senders) {
        this.senders = senders;
        List<History> was = recorded.histories();
        List<History> is = reference.histories();
        for (int id = 0; id < Math.min(was.size(), is.size()); id++) {
            if (Divergence.existsBetween(was.get(id), is.get(id))) {
                byId.put(id, new Divergence(id, was.get(id), is.get(id)));
            }
        }
    }

    /**
     * Where a difference most likely began.
     *
     * @param alternatives the other objects at which it may have begun, the likeliest first
     * @param differing how many objects differ in all
     */
    public record Finding(Divergence first, List<Divergence> alternatives, int differing) {
        /** Says, in a few lines, as much as the record allows. */
        public List<String> describe() {
            List<String> lines = new ArrayList<>(first.describe());
            if (differing > 1) {
                lines.add("other objects that differ: " + (differing - 1)
                        + (alternatives.isEmpty()
                                ? ", all downstream of this one"
                                : "; the record can't rule out that the difference began at"));
            }
            alternatives.stream().limit(MOST_ALTERNATIVES).forEach(other -> lines.add("  " + other.summary()));
            if (alternatives.size() > MOST_ALTERNATIVES) {
                lines.add("  or at " + (alternatives.size() - MOST_ALTERNATIVES) + " more");
            }
            return lines;
        }
    }

    public int count() {
        return byId.size();
    }

    /** Runs {@code reference} to see what the suspects' requests were. There must be a suspect. */
    public Finding trace(Reference reference) {
        byId.forEach((id, suspect) -> reference.tracing(id, suspect::observe));
        var _ = reference.run((_, _) -> {});

        Map<String, List<Divergence>> repliersByCaller = new LinkedHashMap<>();
        for (Divergence suspect : byId.values()) {
            for (String caller : suspect.callersAnswered()) {
                repliersByCaller.computeIfAbsent(caller, _ -> new ArrayList<>()).add(suspect);
            }
        }
        List<int[]> causes = new ArrayList<>(senders);
        for (Divergence suspect : byId.values()) {
            if (suspect.hadSameRequests()) {
                List<Divergence> repliers = repliersByCaller.getOrDefault(suspect.object(), List.of());
                causes.set(
                        suspect.id(), repliers.stream().mapToInt(Divergence::id).toArray());
            }
        }
        List<Integer> likeliestFirst = byId.values().stream()
                .sorted(Comparator.comparingInt((Divergence suspect) -> rank(suspect, repliersByCaller.keySet()))
                        .thenComparingLong(Divergence::agreed))
                .map(Divergence::id)
                .toList();
        List<Divergence> sources = new Upstream(causes)
                .sourcesAmong(likeliestFirst).stream().map(byId::get).toList();

        Divergence first = sources.getFirst();
        List<Divergence> repliers =
                first.differsByRequest() ? List.of() : repliersByCaller.getOrDefault(first.object(), List.of());
        List<Divergence> alternatives = Stream.concat(repliers.stream(), sources.stream())
                .filter(other -> !other.equals(first))
                .distinct()
                .toList();
        return new Finding(first, alternatives, byId.size());
    }

    /** One that replied otherwise to the same requests is the surest cause, unless it had a differing reply itself. */
    private static int rank(Divergence suspect, Set<String> answeredBySuspects) {
        if (!suspect.hadSameRequests()) {
            return 1;
        }
        return suspect.callersAnswered().isEmpty() || answeredBySuspects.contains(suspect.object()) ? 2 : 0;
    }
}
