package idem.cli.manifest;

import idem.reference.Reference;
import idem.verifier.outcome.History;
import idem.verifier.outcome.Outcome;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the wired object that each of a record's failures and waits belongs to, so that a part of an audit can judge its own. */
public final class TroubleOwners {
    private static final String HALTED = " halted in ";
    private static final String CHILD = "/";
    private static final Pattern AFTER_NAME = Pattern.compile("(?=(" + HALTED + "| waits |" + CHILD + "(?=[\\d~])))");

    /** One way to read a line. Names are any text, so there may be several. */
    private record Reading(int object, String after) {
        /** Failures come before waits, and each kind is in the order of its objects. */
        long rank() {
            return (after.equals(HALTED) ? 0 : 1L << Integer.SIZE) + object;
        }
    }

    private final List<String> lines;
    private final SortedMap<String, Integer> ids = new TreeMap<>();

    public TroubleOwners(Account account) {
        lines = account.troubles();
        List<History> histories = account.histories();
        IntStream.range(0, histories.size())
                .forEach(id -> ids.put(histories.get(id).name(), id));
    }

    /**
     * A line with several readings may be another object's, and any object may be among the rest of a list that is cut short. Such an
     * object need not halt when it is repeated, so it is treated like one that waits, which is repeated with its senders.
     */
    public Reference.Troubled troubled() {
        var troubled = new Reference.Troubled(new BitSet(), new BitSet());
        for (String line : lines) {
            List<Reading> readings = readingsOf(line);
            for (Reading reading : readings) {
                if (reading.after.equals(HALTED) && readings.size() == 1) {
                    troubled.halted().set(reading.object);
                } else if (!reading.after.equals(CHILD)) {
                    troubled.waiting().set(reading.object);
                }
            }
            if (isRest(line)) {
                troubled.waiting().set(0, ids.size());
            }
        }
        return troubled;
    }

    /** Only a repeat of all the objects that a line may belong to can refute it, so this adds the others to any that is picked. */
    public BitSet withOtherOwners(BitSet picked) {
        var all = (BitSet) picked.clone();
        lines.stream()
                .map(this::readingsOf)
                .filter(readings -> readings.stream().anyMatch(reading -> picked.get(reading.object)))
                .flatMap(List::stream)
                .forEach(reading -> all.set(reading.object));
        return all;
    }

    /** Compares the lines of the {@code repeated} objects and their children with those that the reference has {@code found} for them. */
    public List<String> differencesFrom(List<String> found, BitSet repeated, boolean isOtherBuild) {
        UnaryOperator<String> wording = isOtherBuild ? Troubles::withoutLocation : line -> line;
        // A child and a wired object may have one name, and so the same line.
        Map<String, Integer> unmatched = found.stream()
                .filter(line -> !Troubles.isRest(line))
                .map(wording)
                .collect(Collectors.toMap(line -> line, _ -> 1, Integer::sum, LinkedHashMap::new));
        Map<String, List<String>> byShortForm =
                unmatched.keySet().stream().collect(Collectors.groupingBy(Troubles::withoutMessage));
        List<String> differences = new ArrayList<>();
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index);
            String said = wording.apply(line);
            String full = index < Outcome.MOST_MESSAGES || unmatched.containsKey(said)
                    ? said
                    : byShortForm.getOrDefault(said, List.of()).stream()
                            .filter(unmatched::containsKey)
                            .findFirst()
                            .orElse(said);
            boolean isFound = unmatched.containsKey(full);
            unmatched.computeIfPresent(full, (_, count) -> count > 1 ? count - 1 : null);
            if (!isFound
                    && !isRest(line)
                    && readingsOf(line).stream().allMatch(reading -> repeated.get(reading.object))) {
                differences.add("in the manifest, but not on the reference, " + line);
            }
        }
        if (lines.stream().noneMatch(this::isRest)) {
            unmatched.keySet().forEach(line -> differences.add("on the reference, but not in the manifest, " + line));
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
                .flatMap(end -> namedBy(line, end.start()).map(id -> new Reading(id, end.group(1))))
                .toList();
    }

    /** The name of a deep descendant keeps its wired ancestor's only up to the first slash. */
    private Stream<Integer> namedBy(String line, int length) {
        String name = line.substring(0, length);
        return Stream.concat(
                Stream.ofNullable(ids.get(name)),
                line.startsWith(CHILD + "~", length)
                        ? ids.tailMap(name + CHILD).entrySet().stream()
                                .takeWhile(object -> object.getKey().startsWith(name + CHILD))
                                .map(Map.Entry::getValue)
                        : Stream.empty());
    }
}
