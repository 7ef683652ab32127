package idem.cluster.protocol;

import idem.cluster.ledger.RunListing;
import idem.engine.run.SavedResult;
import java.util.List;

/** One of {@code count} shares of a disk's results and blobs. A node's heap may have no room for them all beside its ledger. */
public record InventoryPart(int index, int count) {
    public static final InventoryPart WHOLE = new InventoryPart(0, 1);

    /** Says whether the result with this name, or the blob with this hash, is in this share. */
    public boolean has(String nameOrHash) {
        return Math.floorMod(nameOrHash.hashCode(), count) == index;
    }

    public RunListing of(RunListing run) {
        return run.withResults(among(run.confirmed()), among(run.unconfirmed()));
    }

    private List<SavedResult> among(List<SavedResult> results) {
        return results.stream().filter(result -> has(result.name())).toList();
    }
}
