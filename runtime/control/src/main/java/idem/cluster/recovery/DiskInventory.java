package idem.cluster.recovery;

import idem.cluster.ledger.QueuedRuns;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.Tombstones;
import idem.cluster.protocol.DiskContents;
import idem.engine.ports.BlobRef;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds up what some disks hold. A run that any of them knows to have been deleted is left out. */
public final class DiskInventory {
    private final Map<String, List<Integer>> holders = new HashMap<>();
    private List<RunListing> runs = List.of();
    private QueuedRuns queued = QueuedRuns.NONE;
    private Tombstones tombstones = Tombstones.NONE;

    /** Takes in one disk, which the results will name by the given number. */
    public void add(int disk, DiskContents contents) {
        contents.copies()
                .forEach(sha256 ->
                        holders.computeIfAbsent(sha256, _ -> new ArrayList<>()).add(disk));
        tombstones = tombstones.plus(contents.tombstones());
        runs = RunListing.byRun(
                Stream.concat(runs.stream(), contents.runs().stream()).filter(run -> !tombstones.cover(run)));
        add(contents.queued());
    }

    void add(QueuedRuns more) {
        queued = queued.plus(more);
    }

    Tombstones tombstones() {
        return tombstones;
    }

    QueuedRuns queued() {
        return queued;
    }

    /** Lists the blobs that some run names, and for which a disk has a file. */
    List<BlobRef> namedIn(DiskContents disk) {
        Map<String, BlobRef> named = new LinkedHashMap<>();
        Stream.concat(
                        runs.stream().flatMap(RunListing::blobs),
                        queued.waiting().values().stream().flatMap(state -> state.durableBlobs().stream()))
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

    /** Returns the state from which a queued run can begin, unless a blob of it is gone. */
    private @Nullable RunState startOf(RunListing run) {
        RunState state = queued.waiting().get(run.identity());
        return state == null
                        || state.durableBlobs().stream()
                                .anyMatch(blob -> locate(blob).holders().isEmpty())
                ? null
                : RunState.submitted(
                                locate(state.plan()),
                                state.packs().stream().map(this::locate).toList(),
                                state.execution().shards().size())
                        .along(state.line())
                        .withInput(state.input().stream().map(this::locate).toList())
                        .withWiringInput(
                                state.wiringInput().stream().map(this::locate).toList());
    }

    /** Two histories may have cut the same bytes in two ways. Then one is taken whose chunks were all found, if there is one. */
    private FoundRun judge(RunListing run) {
        List<SavedResult> all = run.results();
        Map<String, Set<String>> hashes = all.stream()
                .collect(Collectors.groupingBy(
                        SavedResult::name, Collectors.mapping(SavedResult::sha256, Collectors.toSet())));
        Map<String, SavedResult> best = all.stream()
                .collect(Collectors.toMap(
                        SavedResult::name, result -> result, (one, other) -> one.isMissing() ? other : one));
        Predicate<SavedResult> agreed =
                result -> hashes.getOrDefault(result.name(), Set.of()).size() == 1;
        Function<List<SavedResult>, Stream<SavedResult>> chosen = some -> some.stream()
                .filter(agreed)
                .map(result -> best.getOrDefault(result.name(), result))
                .distinct();
        return new FoundRun(
                run.withResults(
                        chosen.apply(run.confirmed()).toList(),
                        chosen.apply(run.unconfirmed())
                                .filter(result -> !result.isMissing())
                                .toList()),
                all.stream().filter(agreed.negate()).toList(),
                all.isEmpty() && run.stop() == null ? startOf(run) : null);
    }
}
