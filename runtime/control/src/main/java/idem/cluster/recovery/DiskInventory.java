package idem.cluster.recovery;

import idem.cluster.ledger.HoldsAndCancels;
import idem.cluster.ledger.KnownRun;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.RunStart;
import idem.cluster.ledger.RunStarts;
import idem.cluster.ledger.Tombstones;
import idem.cluster.protocol.DiskContents;
import idem.cluster.protocol.ResultPlaces;
import idem.cluster.transport.RunSerial;
import idem.engine.ports.BlobRef;
import idem.engine.run.ResultList;
import idem.engine.run.SavedResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds up what some disks hold. A run that any of them knows to have been deleted is left out, unless it is held.
 * A result counts as found if its bytes are, under whatever name and in whatever pack.
 */
public final class DiskInventory {
    /** Two readings must agree on the chunks that a lost result lacks, in whatever order they come to the disks. */
    private static final Comparator<SavedResult> BEST_CUT_FIRST = Comparator.comparing(SavedResult::isMissing)
            .thenComparingInt(result -> result.isMissing() ? result.cutDigest() : 0);

    private final Map<String, List<Integer>> holders = new HashMap<>();

    private final ResultPlaces places = new ResultPlaces();

    /** Includes the deleted runs, since a later disk may know of a hold, and what was only stored, since it may have the bytes of a saved result. */
    private List<RunListing> listed = List.of();

    private HoldsAndCancels witnessed = HoldsAndCancels.NONE;
    private RunStarts starts = RunStarts.NONE;
    private Tombstones tombstones = Tombstones.NONE;

    /** Takes in one disk, which the results will name by the given number. */
    public void add(int disk, DiskContents contents) {
        contents.copies()
                .forEach(sha256 ->
                        holders.computeIfAbsent(sha256, _ -> new ArrayList<>()).add(disk));
        listed = RunListing.gatherByRun(Stream.concat(listed.stream(), contents.runs().stream()));
        places.addAll(contents.places());
        starts = starts.plus(contents.starts());
        tombstones = tombstones.plus(contents.tombstones()
                .withHoldsOn(contents.runs().stream()
                        .filter(run -> !contents.tombstones().cover(run))
                        .map(KnownRun::of)
                        .toList()));
    }

    /**
     * Takes in, after all others, the disks of nodes with a worker's certificate. They may add runs, results and holds, but can neither
     * delete a run nor contradict what a server has of it.
     */
    void addWordOfWorkers(List<DiskContents> disks) {
        if (disks.isEmpty()) {
            return;
        }
        Map<String, RunListing> known = listed.stream().collect(Collectors.toMap(RunListing::identity, run -> run));
        Set<RunSerial> serials = serialsOf(listed.stream());
        List<RunListing> claimed = RunListing.gatherByRun(disks.stream().flatMap(disk -> disk.runs().stream()));
        Stream<RunListing> news = claimed.stream()
                .filter(run -> known.containsKey(run.identity())
                        || !serials.contains(run.lifecycle().serial()))
                .map(run -> Optional.ofNullable(known.get(run.identity()))
                        .map(own -> additionTo(own, run))
                        .orElse(run));
        listed = RunListing.gatherByRun(Stream.concat(listed.stream(), news));
        disks.forEach(disk -> tombstones = tombstones.plus(disk.tombstones().onlyStandingHolds()));
    }

    private static RunListing additionTo(RunListing own, RunListing claimed) {
        Map<String, String> hashes = own.results().stream()
                .collect(Collectors.toMap(SavedResult::name, SavedResult::sha256, (first, _) -> first));
        boolean isOver = own.wholeStop().filter(RunListing.Stop::isConfirmed).isPresent();
        List<SavedResult> more = claimed.confirmed().stream()
                .filter(result ->
                        !isOver && result.sha256().equals(hashes.getOrDefault(result.name(), result.sha256())))
                .toList();
        RunListing.Stop end = claimed.stop();
        boolean mayEnd = end != null
                && (own.stop() == null || !own.stop().isConfirmed())
                && end.results()
                        >= own.confirmed().stream()
                                .map(SavedResult::name)
                                .distinct()
                                .count();
        return new RunListing(
                own.number() == RunListing.NO_NUMBER ? claimed.number() : own.number(),
                own.identity(),
                own.origin() == null ? claimed.origin() : null,
                mayEnd ? end : null,
                more,
                List.of(),
                own.lifecycle());
    }

    /** Takes in what a witness has kept. A cancel adds no run that the disks lack. */
    void add(HoldsAndCancels more) {
        witnessed = witnessed.plus(more);
        tombstones = tombstones.plus(more.asTombstones());
    }

    Tombstones tombstones() {
        return tombstones;
    }

    /** Lists the blobs that some run names, and for which a disk has a file. */
    List<BlobRef> namedAmong(Set<String> copies) {
        return eachOnce(Stream.concat(listed.stream().flatMap(RunListing::blobs), starts.blobs())
                .filter(blob -> copies.contains(blob.sha256())));
    }

    /**
     * Lists what the disks should be asked for once all have been read, since one that was read early may have stored it since. A
     * lost result's bytes may also be in a blob of their own.
     */
    public List<BlobRef> unfound() {
        Stream<BlobRef> named = Stream.concat(standing().flatMap(RunListing::blobs), starts.blobs());
        return eachOnce(Stream.concat(
                named.filter(blob -> locate(blob).holders().isEmpty()),
                lostResults().filter(SavedResult::isPacked).map(DiskInventory::unpacked)));
    }

    /** Takes a disk's word on which of some blobs it has with the right bytes. */
    public void correct(int disk, List<BlobRef> asked, Set<String> intact) {
        for (BlobRef blob : asked) {
            List<Integer> disks = holders.computeIfAbsent(blob.sha256(), _ -> new ArrayList<>());
            if (!intact.contains(blob.sha256())) {
                disks.remove(Integer.valueOf(disk));
            } else if (!disks.contains(disk)) {
                disks.add(disk);
            }
        }
    }

    /** Lists the runs by number. */
    public List<FoundRun> runs() {
        Map<String, SavedResult> spares = sparesFor(lostResults());
        return standing()
                .map(run -> judge(places.sort(run).withBlobs(this::locate), spares))
                .toList();
    }

    /** A run that a worker has made up with one of these would take the real one along when it is deleted. */
    private static Set<RunSerial> serialsOf(Stream<RunListing> runs) {
        return runs.map(run -> run.lifecycle().serial())
                .filter(RunSerial::isKnown)
                .collect(Collectors.toSet());
    }

    private Stream<RunListing> standing() {
        Predicate<RunListing> isOnlyLabelled = run ->
                run.origin() == null && run.stop() == null && run.confirmed().isEmpty();
        Set<RunSerial> taken = serialsOf(listed.stream().filter(isOnlyLabelled.negate()));
        return listed.stream()
                .filter(run -> !tombstones.cover(run))
                .filter(isOnlyLabelled
                        .and(run -> taken.contains(run.lifecycle().serial()))
                        .negate())
                .map(run -> witnessed.appliedTo(run.settled()));
    }

    private Stream<SavedResult> lostResults() {
        return standing()
                .flatMap(run -> run.results().stream())
                .filter(result -> result.withChunks(this::locate).isMissing());
    }

    /** Finds other copies of some results' bytes, by their hashes. */
    private Map<String, SavedResult> sparesFor(Stream<SavedResult> lost) {
        Map<String, SavedResult> wanted = new HashMap<>();
        lost.forEach(result -> wanted.put(result.sha256(), result));
        if (wanted.isEmpty()) {
            return Map.of();
        }
        return Stream.concat(
                        listed.stream()
                                .flatMap(run -> run.results().stream())
                                .filter(result -> wanted.containsKey(result.sha256())),
                        wanted.values().stream()
                                .filter(SavedResult::isPacked)
                                .map(result -> new SavedResult(result.name(), unpacked(result))))
                .map(result -> result.withChunks(this::locate))
                .filter(result -> !result.isMissing())
                .collect(Collectors.toMap(SavedResult::sha256, result -> result, (first, _) -> first));
    }

    private static BlobRef unpacked(SavedResult result) {
        return new BlobRef(result.sha256(), (int) result.size(), List.of());
    }

    private static List<BlobRef> eachOnce(Stream<BlobRef> blobs) {
        Map<String, BlobRef> byHash = new LinkedHashMap<>();
        blobs.forEach(blob -> byHash.putIfAbsent(blob.sha256(), blob));
        return List.copyOf(byHash.values());
    }

    private BlobRef locate(BlobRef blob) {
        return new BlobRef(blob.sha256(), blob.size(), List.copyOf(holders.getOrDefault(blob.sha256(), List.of())));
    }

    /** Returns what a run can begin from, unless a blob of it is gone. An index may know of more than the logs do. */
    private @Nullable RunStart startOf(RunListing run) {
        return Optional.ofNullable(starts.byIdentity().get(run.identity()))
                .filter(start -> start.suits(run.origin()))
                .map(start -> start.withBlobs(this::locate))
                .filter(start ->
                        start.blobs().stream().noneMatch(blob -> blob.holders().isEmpty()))
                .map(start -> run.stop() != null
                                || (start.attempt() == 0 && !run.results().isEmpty())
                        ? start.noLongerWaiting()
                        : start)
                .orElse(null);
    }

    /** Two histories may have cut the same bytes in two ways. Then one is taken whose chunks were all found, if there is one. */
    private FoundRun judge(RunListing run, Map<String, SavedResult> spares) {
        List<SavedResult> all = run.results();
        Map<String, SavedResult> best = new HashMap<>();
        Set<String> disputed = new HashSet<>();
        all.forEach(result -> best.merge(result.name(), result, (one, other) -> {
            if (!one.sha256().equals(other.sha256())) {
                disputed.add(one.name());
            }
            return BEST_CUT_FIRST.compare(one, other) <= 0 ? one : other;
        }));
        best.replaceAll((name, result) -> result.isMissing()
                ? spares.getOrDefault(result.sha256(), result).named(name)
                : result);
        Predicate<SavedResult> agreed = result -> !disputed.contains(result.name());
        Function<List<SavedResult>, Stream<SavedResult>> chosen = some -> some.stream()
                .filter(agreed)
                .map(result -> best.getOrDefault(result.name(), result))
                .distinct();
        return new FoundRun(
                run.withResults(
                        ResultList.of(chosen.apply(run.confirmed())),
                        chosen.apply(run.unconfirmed())
                                .filter(result -> !result.isMissing())
                                .toList()),
                disputed.isEmpty()
                        ? List.of()
                        : all.stream().filter(agreed.negate()).toList(),
                chosen.apply(all.stream().filter(SavedResult::isMissing).toList())
                        .filter(result -> !result.isMissing())
                        .toList(),
                startOf(run),
                false);
    }
}
