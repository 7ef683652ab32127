package idem.cluster.store;

import idem.engine.ports.BlobRef;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The control state's record of lasting blobs, as the leader offers it to the {@link Repairer}. It never blocks. */
public interface Catalogue {
    /**
     * What the cluster must keep.
     *
     * @param blobs every blob that must be kept, once, with its current holders: results and outcomes first, then the plans
     *     and packs of running runs
     * @param runningRuns the runs whose checkpoints must be kept
     */
    record Wanted(List<BlobRef> blobs, Set<Long> runningRuns) {}

    /** Reflects every change that was committed before the call, or fails: what it leaves out may be deleted. */
    CompletableFuture<Wanted> wanted();

    /** Commits a blob's new holders, which {@link #wanted} and {@link DiskDirectory#holdersOf} then report. */
    CompletableFuture<?> recordHolders(String sha256, List<Integer> holders);

    /** Hears the hashes of the lasting blobs that a disk has just said that it holds. */
    void surveyed(int disk, Set<String> held);
}
