package idem.cluster.recovery;

import idem.cluster.ledger.HoldsAndCancels;
import idem.cluster.ledger.KnownRun;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.RunStart;
import idem.cluster.ledger.RunStarts;
import idem.cluster.ledger.Tombstones;
import idem.cluster.protocol.DiskContents;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds up what some disks hold. A run that any of them knows to have been deleted is left out, unless it is held. */
public final class DiskInventory {
    /** Two readings must agree on the chunks that a lost result lacks, in whatever order they come to the disks. */
    private static final Comparator<SavedResult> BEST_CUT_FIRST = Comparator.comparing(SavedResult::isMissing)
            .thenComparingInt(result -> result.isMissing() ? result.cutDigest() : 0);

    private final Map<String, List<Integer>> holders = new HashMap<>();

    /** Includes the deleted runs, since a later disk may know of a hold. */
    private List<RunListing> listed = List.of();

    private List<RunListing> runs = List.of();
    private RunStarts starts = RunStarts.NONE;
    private Tombstones tombstones = Tombstones.NONE;

    /** Takes in one disk, which the results will name by the given number. */
    public void add(int disk, DiskContents contents) {
        contents.copies()
                .forEach(sha256 ->
                        holders.computeIfAbsent(sha256, _ -> new ArrayList<>()).add(disk));
        listed = RunListing.byRun(Stream.concat(listed.stream(), contents.runs().stream()));
        starts = starts.plus(contents.starts());
        add(contents.tombstones()
                .withHoldsOn(contents.runs().stream()
                        .filter(run -> !contents.tombstones().cover(run))
                        .map(KnownRun::of)
                        .toList()));
    }

    /** Takes in what a witness has kept. It must come after the disks, since a cancel adds no run that they lack. */
    void add(HoldsAndCancels witnessed) {
        listed = listed.stream().map(witnessed::appliedTo).toList();
        add(witnessed.asTombstones());
    }

    private void add(Tombstones more) {
        tombstones = tombstones.plus(more);
        runs = listed.stream().filter(run -> !tombstones.cover(run)).toList();
    }

    Tombstones tombstones() {
        return tombstones;
    }

    /** Lists the blobs that some run names, and for which a disk has a file. */
    List<BlobRef> namedIn(DiskContents disk) {
        Map<String, BlobRef> named = new LinkedHashMap<>();
        Stream.concat(runs.stream().flatMap(RunListing::blobs), starts.blobs())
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
        return runs.stream().map(run -> judge(run.withBlobs(this::locate))).toList();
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
    private FoundRun judge(RunListing run) {
        List<SavedResult> all = run.results();
        Map<String, SavedResult> best = new HashMap<>();
        Set<String> disputed = new HashSet<>();
        all.forEach(result -> best.merge(result.name(), result, (one, other) -> {
            if (!one.sha256().equals(other.sha256())) {
                disputed.add(one.name());
            }
            return BEST_CUT_FIRST.compare(one, other) <= 0 ? one : other;
        }));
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
                startOf(run),
                false);
    }
}
