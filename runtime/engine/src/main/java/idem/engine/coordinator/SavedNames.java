package idem.engine.coordinator;

import idem.engine.protocol.Ordinal;
import idem.engine.run.ResultList;
import idem.engine.run.SavedResult;
import idem.verifier.program.WiredPublisher;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Notices a replay that gives a result another name, before that is saved. An object's results are saved in the order that
 * it publishes them, so a new one must come after all of that object's that are saved.
 */
final class SavedNames {
    private final SortedNames names = new SortedNames();

    private final Map<Long, List<String>> patternsByObject = new HashMap<>();

    private final Map<Long, Tally> talliesByObject = new HashMap<>();

    private Set<String> outOfOrder = Set.of();

    /** So many of the first saved results were one object's. */
    private record Tally(long own, int among) {}

    /** Has these results not counted, since they say nothing of how many of those before them are saved. */
    void passOver(Set<String> restored) {
        outOfOrder = restored;
    }

    /** Takes the patterns that have come, and says whether all are known that these results need. */
    boolean learn(Map<String, Ordinal> offered) {
        offered.values().stream()
                .filter(ordinal -> !ordinal.patterns().isEmpty())
                .forEach(ordinal -> patternsByObject.put(ordinal.object(), ordinal.patterns()));
        return offered.values().stream().map(Ordinal::object).allMatch(patternsByObject::containsKey);
    }

    /** Names a result that would take the place of one that is {@code saved}. That list may only grow between calls. */
    Optional<String> usurper(Map<String, Ordinal> offered, List<SavedResult> saved) {
        if (offered.isEmpty()) {
            return Optional.empty();
        }
        ResultList known = ResultList.of(saved);
        known.from(names.size()).forEach(result -> names.add(result.name()));
        return offered.entrySet().stream()
                .filter(result -> known.named(result.getKey()) == null)
                .filter(result ->
                        result.getValue().earlier() < count(result.getValue().object(), known))
                .map(Map.Entry::getKey)
                .findFirst();
    }

    /** Looks at the results that are new since the last count, or at the object's own if those are fewer. */
    private long count(long object, ResultList saved) {
        List<String> patterns = patternsByObject.getOrDefault(object, List.of());
        Tally last = talliesByObject.get(object);
        long own = last == null || saved.size() - last.among > last.own
                ? patterns.stream()
                        .flatMap(pattern -> matching(pattern, saved))
                        .filter(name -> !outOfOrder.contains(name))
                        .distinct()
                        .count()
                : last.own
                        + saved.from(last.among)
                                .filter(result -> !outOfOrder.contains(result.name()))
                                .filter(result -> patterns.stream()
                                        .anyMatch(pattern -> WiredPublisher.matches(pattern, result.name())))
                                .count();
        talliesByObject.put(object, new Tally(own, saved.size()));
        return own;
    }

    private Stream<String> matching(String pattern, ResultList saved) {
        int star = pattern.indexOf('*');
        if (star < 0) {
            return Stream.of(pattern).filter(name -> saved.named(name) != null);
        }
        String prefix = pattern.substring(0, star);
        return names.startingWith(prefix).filter(name -> WiredPublisher.matches(pattern, name));
    }
}
