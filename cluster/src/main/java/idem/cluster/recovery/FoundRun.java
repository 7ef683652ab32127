package idem.cluster.recovery;

import idem.cluster.ledger.RunListing;
import idem.engine.run.SavedResult;
import java.util.List;

/**
 * All that some disks say of one run.
 *
 * @param listing has each name once. Its blobs' holders are the disks on which they were found, if any.
 * @param disputed the results for whose names the disks give more than one hash. None of them is in the listing.
 */
public record FoundRun(RunListing listing, List<SavedResult> disputed) {
    /** Lists the results that were saved, but of which no copy was found. */
    public List<SavedResult> missing() {
        return listing.confirmed().stream()
                .filter(result -> result.blob().holders().isEmpty())
                .toList();
    }

    /** Says whether the run is known to have stopped, and every result that it saved was found. */
    public boolean isWhole() {
        return listing.wholeStop().isPresent()
                && disputed.isEmpty()
                && missing().isEmpty();
    }
}
