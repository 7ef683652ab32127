package idem.cluster.store;

import idem.engine.ports.BlobRef;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The control state's record of durable blobs, as the leader offers it to the {@link Repairer}. It never blocks. */
public interface BlobCatalogue {
    /**
     * What the cluster must keep.
     *
     * @param blobs every blob that must be kept, with its current holders
     * @param layers the blobs of the running runs' committed checkpoints, each once
     * @param fallbackLayers the hashes of those that the servers must have
     * @param runningRuns the runs whose checkpoints must be kept
     * @param disposal which of the other durable blobs may be deleted
     */
    record Wanted(
            BlobTable blobs,
            List<BlobRef> layers,
            Set<String> fallbackLayers,
            Set<Long> runningRuns,
            Disposal disposal) {}

    /**
     * Exceptions to the rule that a blob goes once it has been an orphan for long.
     *
     * @param halted whether none may go, since the control group has forgotten something
     * @param spared the hashes of those that are about to be named
     * @param givenUp the hashes of those that need not wait, since their upload has failed
     * @param deletions the recent ones, whose blobs wait only briefly
     */
    record Disposal(boolean halted, Set<String> spared, Set<String> givenUp, List<Deletion> deletions) {
        public static final Disposal USUAL = new Disposal(false, Set.of(), Set.of(), List.of());

        boolean allows(String sha256) {
            return !halted && !spared.contains(sha256);
        }

        /** A copy that has been touched since its run was deleted is somebody else's. */
        boolean wasDeletedAfter(long touchedNs, String sha256) {
            return deletions.stream()
                    .anyMatch(deletion -> deletion.atNs - touchedNs > 0 && deletion.hashes.contains(sha256));
        }
    }

    /** The hashes of the blobs of some runs, and when those were seen to be deleted. Other runs may still name them. */
    record Deletion(long atNs, Set<String> hashes) {}

    /** Reflects every change that was committed before the call, or fails: what it leaves out may be deleted. */
    CompletableFuture<Wanted> wanted();

    /** Commits a blob's new holders, which {@link #wanted} and {@link DiskDirectory#holdersOf} then report. */
    CompletableFuture<?> recordHolders(String sha256, List<Integer> holders);

    /**
     * Commits that a disk no longer holds some blobs, or fails if any of them would then miss the policy's target. The leader
     * judges that, since it is the first to know of a drain or a new voter.
     *
     * @param keptByHash the other holders, which have just read their copies back
     */
    CompletableFuture<?> recordTrim(int disk, Map<String, List<Integer>> keptByHash);

    /** Hears the hashes of a disk's durable copies, sound or not, as it has listed them since {@code begunNs}. */
    void scanned(int disk, long begunNs, Set<String> held);

    /**
     * Hears, for each wanted blob that has any, the holders on record that a scan found without a sound copy.
     *
     * @param scannedNodes those of whose disks that is known. Any other may have come back with less than it had.
     */
    void lacking(Map<String, Set<Integer>> holdersByHash, Set<Integer> scannedNodes);

    /** Hears which disks have further copies of checkpoints' layers, which {@link DiskDirectory#holdersOf} then reports. */
    void layerCopies(Map<String, List<Integer>> disksByHash);
}
