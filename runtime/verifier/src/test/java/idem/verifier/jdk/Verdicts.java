package idem.verifier.jdk;

import idem.verifier.classes.Method;
import idem.verifier.classes.Table;
import idem.verifier.jdk.Hazard.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** What has been decided about each hazard. See {@code verdicts.txt}. */
final class Verdicts {
    final Set<Hazard> harmless = new HashSet<>();
    final Set<Hazard> rewritten = new HashSet<>();
    final Set<String> writersOfCaches = new HashSet<>();
    private final List<String> outside = new ArrayList<>();
    private final List<String> created = new ArrayList<>();
    private final Set<String> neverCalled = new HashSet<>();

    Verdicts() {
        for (String row : Table.rows(Verdicts.class, "verdicts.txt")) {
            List<String> words = List.of(row.split(" "));
            switch (words.getFirst()) {
                case "outside" -> outside.addAll(subjects(words, 1));
                case "created" -> created.addAll(subjects(words, 1));
                case "never" -> neverCalled.addAll(subjects(words, 1));
                case "cached" -> writersOfCaches.addAll(subjects(words, 1));
                case "harmless" -> harmless.addAll(hazards(words));
                case "rewritten" -> rewritten.addAll(hazards(words));
                default -> throw new IllegalArgumentException("there is no verdict " + words.getFirst());
            }
        }
    }

    boolean isOutside(String type) {
        return outside.stream().anyMatch(type::startsWith);
    }

    boolean isNeverCalled(Method method) {
        return neverCalled.contains(Hazard.nameOf(method)) || neverCalled.contains("*." + method.node().name);
    }

    List<String> createdByName() {
        return created;
    }

    private static List<Hazard> hazards(List<String> words) {
        Kind kind = Kind.valueOf(words.get(1).toUpperCase(Locale.ROOT));
        return subjects(words, 2).stream()
                .map(subject -> new Hazard(kind, subject))
                .toList();
    }

    private static List<String> subjects(List<String> words, int first) {
        List<String> subjects = new ArrayList<>();
        for (String word : words.subList(first, words.size())) {
            int members = word.lastIndexOf('.') + 1;
            for (String member : word.substring(members).split(",")) {
                subjects.add(word.substring(0, members) + member);
            }
        }
        return subjects;
    }
}
