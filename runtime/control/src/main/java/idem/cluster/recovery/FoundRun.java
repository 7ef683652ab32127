package idem.cluster.recovery;

import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.RunStart;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * All that some disks say of one run.
 *
 * @param listing has each name once. Its blobs' holders are the disks on which they were found, if any.
 * @param disputed the results for whose names the disks give more than one hash. None of them is in the listing.
 * @param mended those of the listing's results that were found in other chunks than a ledger may name
 * @param start what it can begin from, if a disk knows that, and its program and input were found
 * @param goesOn whether it is running in a control group that the recovery keeps
 */
public record FoundRun(
        RunListing listing,
        List<SavedResult> disputed,
        List<SavedResult> mended,
        @Nullable RunStart start,
        boolean goesOn) {
    public boolean isQueued() {
        return start != null && start.isWaiting();
    }

    /** Says whether it has results left to give, and can be started. It then goes on, from its beginning if the ledger has forgotten it. */
    public boolean isUnfinished() {
        return start != null
                && (listing.stop() == null || listing.hasFinishedBeyondItsResults())
                && disputed.isEmpty()
                && start.stage() != RunStart.Stage.STOPPED;
    }

    /** Returns the start as the ledger is to take it, by which an unfinished run waits in the queue again. */
    @Nullable
    RunStart nextStart() {
        return start != null && isUnfinished() ? start.waitingAgain() : start;
    }

    /** Says whether it is known to have been cancelled, even if some of its results were not found. */
    public boolean isCancelled() {
        return listing.isCancelled();
    }

    /** Says whether it has finished, and no copy of its outcome was found, which holds its receipt. */
    public boolean lacksReceipt() {
        return listing.withResults(List.of(), List.of())
                .missingBlobs()
                .findAny()
                .isPresent();
    }

    /** Says whether it has finished, and can compute again what was not found. */
    public boolean canMakeGoodALoss() {
        return start != null
                && listing.wholeStop()
                        .filter(stop -> stop.phase() == Phase.FINISHED)
                        .isPresent()
                && listing.missingBlobs().findAny().isPresent();
    }

    /** Lists the results that were saved, but of which no copy was found. */
    public List<SavedResult> missing() {
        return listing.confirmed().stream().filter(result -> result.isMissing()).toList();
    }

    /** Returns the run as the ledger lists it, with the holders that were found, if the disks knew of the blob by then. */
    FoundRun keptAs(RunListing kept) {
        Map<String, BlobRef> found = new HashMap<>();
        listing.blobs().forEach(blob -> found.put(blob.sha256(), blob));

        Set<String> names = kept.results().stream().map(SavedResult::name).collect(Collectors.toSet());
        // The ledger lists no end of a run that lacks results.
        RunListing ended = kept.stop() == null && isCancelled() ? kept.withStop(listing.stop()) : kept;
        return new FoundRun(
                ended.withResults(listing.markLossesIn(kept.confirmed()), kept.unconfirmed())
                        .withBlobs(blob -> found.getOrDefault(blob.sha256(), blob)),
                disputed.stream()
                        .filter(result -> !names.contains(result.name()))
                        .toList(),
                mended,
                start,
                goesOn);
    }

    FoundRun goingOn(boolean now) {
        return new FoundRun(listing, disputed, mended, start, now);
    }

    /** Says whether the run is known to have stopped, and every result that it saved was found, with its receipt. */
    public boolean isWhole() {
        return listing.wholeStop().isPresent()
                && disputed.isEmpty()
                && listing.missingBlobs().findAny().isEmpty();
    }
}
