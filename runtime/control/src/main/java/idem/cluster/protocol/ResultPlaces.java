package idem.cluster.protocol;

import idem.cluster.ledger.IndexUpdate;
import idem.cluster.ledger.RunListing;
import idem.engine.run.SavedResult;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Where results stood in the ledger's listings. The order of a disk's records does not show that: a disk notes the results that it holds
 * ahead of the others, and is read in {@link InventoryPart}s. It is changed in place.
 *
 * @param byRun for each run's identity, the place of each name
 */
public record ResultPlaces(Map<String, Map<String, Integer>> byRun) {
    public ResultPlaces() {
        this(new HashMap<>());
    }

    /** Takes the places from a record of an index, if that came from the leader in the ledger's order. */
    public void note(IndexUpdate update, InventoryPart part) {
        if (!update.to().equals(IndexUpdate.Position.START)) {
            note(update.listing(), update.from().results(), part);
        }
    }

    /** Takes the places from a stretch of a ledger's listing that begins at {@code first}. */
    public void note(RunListing run, int first, InventoryPart part) {
        int place = first;
        for (SavedResult result : run.results()) {
            if (part.has(result.name())) {
                byRun.computeIfAbsent(run.identity(), _ -> new HashMap<>()).put(result.name(), place);
            }
            place++;
        }
    }

    /** Adds another disk's or part's. Where two histories differ, the one that lists more of the run counts. */
    public void addAll(ResultPlaces other) {
        other.byRun.forEach((identity, theirs) -> {
            Map<String, Integer> own = byRun.computeIfAbsent(identity, _ -> new HashMap<>());
            if (theirs.size() > own.size()) {
                own.putAll(theirs);
            } else {
                theirs.forEach(own::putIfAbsent);
            }
        });
    }

    /** Puts a run's results in their places, and last those that have none. */
    public RunListing sort(RunListing run) {
        Map<String, Integer> places = byRun.getOrDefault(run.identity(), Map.of());
        Comparator<SavedResult> byPlace =
                Comparator.comparingInt(result -> places.getOrDefault(result.name(), Integer.MAX_VALUE));
        return run.withResults(sorted(run.confirmed(), byPlace), sorted(run.unconfirmed(), byPlace));
    }

    private static List<SavedResult> sorted(List<SavedResult> results, Comparator<SavedResult> order) {
        return results.stream().sorted(order).toList();
    }
}
