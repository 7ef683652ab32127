package idem.cluster.recovery;

import idem.cluster.ledger.RunListing;
import idem.cluster.protocol.Departure;
import idem.cluster.protocol.DiskContents;
import idem.cluster.protocol.DiskHistory;
import idem.engine.ports.BlobRef;
import idem.engine.run.SavedResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Adds up what some disks hold. */
public final class Findings {
    private final Map<String, List<Integer>> holders = new HashMap<>();
    private List<RunListing> runs = List.of();
    private final Set<DiskHistory> histories = new HashSet<>();
    private final List<Departure> departures = new ArrayList<>();
    private boolean twoHistories;
    private List<RunListing> stranded = List.of();

    /** The results that some disk can neither confirm nor rule out by itself. */
    private List<RunListing> unconfirmed = List.of();

    /** Takes in one disk, which the results will name by the given number. */
    public void add(int disk, DiskContents contents) {
        contents.copies()
                .forEach(sha256 ->
                        holders.computeIfAbsent(sha256, _ -> new ArrayList<>()).add(disk));
        runs = RunListing.byRun(Stream.concat(runs.stream(), contents.runs().stream()));
        stranded = RunListing.byRun(Stream.concat(stranded.stream(), contents.stranded().stream()));
        unconfirmed = RunListing.byRun(Stream.concat(
                unconfirmed.stream(), contents.runs().stream().map(run -> run.only(List.of(), run.unconfirmed()))));
        twoHistories |= contents.history().halted() || histories.stream().anyMatch(contents.history()::hasPartedFrom);
        // A new disk is of no history yet.
        if (!contents.history().draws().isEmpty() || !contents.runs().isEmpty()) {
            histories.add(contents.history());
        }
        departures.addAll(contents.departures());
    }

    /** Says whether the disks are sure to be of more than one history, as after some were restored from a backup. */
    boolean showTwoHistories() {
        return twoHistories;
    }

    /**
     * Lists, by identity, the runs with unconfirmed results that no history can have saved: two that have parted know the same
     * end, and no disk is of a third.
     */
    Set<String> endedInBoth() {
        Set<String> inDoubt = unconfirmed.stream()
                .filter(run -> !run.unconfirmed().isEmpty())
                .map(RunListing::identity)
                .collect(Collectors.toSet());
        return runs.stream()
                .filter(run -> inDoubt.contains(run.identity()) && hasEndedInBoth(run))
                .map(RunListing::identity)
                .collect(Collectors.toSet());
    }

    /** Lists the blobs that some run names, and for which a disk has a file. */
    List<BlobRef> namedIn(DiskContents disk) {
        Map<String, BlobRef> named = new LinkedHashMap<>();
        Stream.concat(runs.stream(), allStranded())
                .flatMap(RunListing::blobs)
                .filter(blob -> disk.copies().contains(blob.sha256()))
                .forEach(blob -> named.putIfAbsent(blob.sha256(), blob));
        return List.copyOf(named.values());
    }

    /** Takes back one copy that a disk was thought to have. */
    void discard(int disk, String sha256) {
        holders.getOrDefault(sha256, new ArrayList<>()).remove(Integer.valueOf(disk));
    }

    /** Lists the runs by number. */
    public List<FoundRun> runs() {
        Map<String, List<SavedResult>> strandedByRun = RunListing.byRun(allStranded()).stream()
                .collect(Collectors.toMap(
                        RunListing::identity, run -> run.withBlobs(this::locate).unconfirmed()));
        return runs.stream()
                .map(run -> judge(run.withBlobs(this::locate), strandedByRun.getOrDefault(run.identity(), List.of())))
                .toList();
    }

    private BlobRef locate(BlobRef blob) {
        return new BlobRef(blob.sha256(), blob.size(), List.copyOf(holders.getOrDefault(blob.sha256(), List.of())));
    }

    private boolean hasEndedInBoth(RunListing run) {
        int results = Math.max(
                run.confirmed().size(),
                Optional.ofNullable(run.stop()).map(RunListing.Stop::results).orElse(0));
        List<DiskHistory> ended = histories.stream()
                .filter(history -> history.ends().getOrDefault(run.identity(), -1) == results)
                .toList();
        return ended.stream().anyMatch(one -> ended.stream().anyMatch(one::hasPartedFrom))
                && histories.stream().allMatch(history -> ended.stream().anyMatch(history::isInLineWith));
    }

    private Stream<RunListing> allStranded() {
        Set<String> ended = twoHistories ? endedInBoth() : Set.of();
        Set<DiskHistory> all = new HashSet<>(histories);
        departures.forEach(left -> all.add(left.history()));
        return Stream.of(
                        stranded.stream(),
                        unconfirmed.stream().filter(run -> twoHistories && !ended.contains(run.identity())),
                        departures.stream().flatMap(left -> left.strandedBy(all).stream()))
                .flatMap(parts -> parts);
    }

    private static FoundRun judge(RunListing run, List<SavedResult> stranded) {
        Set<String> confirmed = run.confirmed().stream().map(SavedResult::name).collect(Collectors.toSet());
        List<SavedResult> unsettled = stranded.stream()
                .filter(result -> !confirmed.contains(result.name()))
                .toList();
        List<SavedResult> all = Stream.concat(run.results().stream(), unsettled.stream())
                .distinct()
                .toList();
        Map<String, Long> hashes =
                all.stream().collect(Collectors.groupingBy(SavedResult::name, Collectors.counting()));
        Predicate<SavedResult> agreed = result -> hashes.getOrDefault(result.name(), 0L) == 1;
        Predicate<SavedResult> atHand =
                agreed.and(result -> !result.blob().holders().isEmpty());
        return new FoundRun(
                run.withResults(
                        run.confirmed().stream().filter(agreed).toList(),
                        run.unconfirmed().stream().filter(atHand).toList()),
                all.stream().filter(agreed.negate()).toList(),
                unsettled.stream().filter(atHand).toList());
    }
}
