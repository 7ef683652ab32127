package idem.cli.manifest;

import idem.reference.Reference;
import idem.verifier.outcome.History;
import idem.verifier.outcome.Outcome;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the wired object that each of a record's failures and waits belongs to, so that a part of an audit can judge its own. */
public final class TroubleOwners {
    private static final String HALTED = " halted in ";
    private static final String CHILD = "/";
    private static final Pattern AFTER_NAME = Pattern.compile("(?=(" + HALTED + "| waits |" + CHILD + "))");

    /** One way to read a line. Names are any text, so there may be several. */
    private record Reading(int object, String after) {
        /** Failures come before waits, and each kind is in the order of its objects. */
        long rank() {
            return (after.equals(HALTED) ? 0 : 1L << Integer.SIZE) + object;
        }
    }

    private final List<String> lines;
    private final Map<String, Integer> ids = new HashMap<>();

    public TroubleOwners(Account account) {
        lines = account.troubles();
        List<History> histories = account.histories();
        IntStream.range(0, histories.size())
                .forEach(id -> ids.put(histories.get(id).name(), id));
    }

    /** If the list is cut short, any object may be among the rest. */
    public Reference.Troubled troubled() {
        var troubled = new Reference.Troubled(new BitSet(), new BitSet());
        lines.stream()
                .flatMap(line -> readingsOf(line).stream())
                .filter(reading -> !reading.after.equals(CHILD))
                .forEach(reading ->
                        (reading.after.equals(HALTED) ? troubled.halted() : troubled.waiting()).set(reading.object));
        lines.stream()
                .filter(this::isRest)
                .forEach(rest -> (rest.endsWith("halted") ? troubled.halted() : troubled.waiting()).set(0, ids.size()));
        return troubled;
    }

    /** Compares the lines of the {@code repeated} objects and their children with those that the reference has {@code found} for them. */
    public List<String> differencesFrom(List<String> found, BitSet repeated, boolean isOtherBuild) {
        UnaryOperator<String> wording = isOtherBuild ? Troubles::withoutLocation : line -> line;
        Set<String> unmatched = found.stream()
                .filter(line -> !Troubles.isRest(line))
                .map(wording)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        Map<String, String> byShortForm =
                unmatched.stream().collect(Collectors.toMap(Troubles::withoutMessage, line -> line, (line, _) -> line));
        List<String> differences = new ArrayList<>();
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index);
            String said = wording.apply(line);
            boolean isFound =
                    unmatched.remove(index < Outcome.MOST_MESSAGES ? said : byShortForm.getOrDefault(said, said));
            if (!isFound
                    && !isRest(line)
                    && readingsOf(line).stream().allMatch(reading -> repeated.get(reading.object))) {
                differences.add("in the manifest, but not on the reference, " + line);
            }
        }
        if (lines.stream().noneMatch(this::isRest)) {
            unmatched.forEach(line -> differences.add("on the reference, but not in the manifest, " + line));
        }
        if (!areInOrder()) {
            differences.add("the manifest's failures and waits are not in the order in which a run lists them");
        }
        return differences;
    }

    private boolean areInOrder() {
        List<Long> ranks = lines.stream()
                .map(this::readingsOf)
                .filter(readings ->
                        readings.size() == 1 && !readings.getFirst().after.equals(CHILD))
                .map(readings -> readings.getFirst().rank())
                .toList();
        return ranks.equals(ranks.stream().sorted().toList());
    }

    private boolean isRest(String line) {
        return lines.size() > Outcome.MOST_LISTED && Troubles.isRest(line);
    }

    private List<Reading> readingsOf(String line) {
        return AFTER_NAME
                .matcher(line)
                .results()
                .flatMap(end -> Stream.ofNullable(ids.get(line.substring(0, end.start())))
                        .map(id -> new Reading(id, end.group(1))))
                .toList();
    }
}
