package idem.cluster.protocol;

import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.RunStarts;
import idem.cluster.ledger.Tombstones;
import idem.cluster.transport.Address;
import idem.engine.ports.BlobRef;
import java.util.List;
import java.util.Set;

/**
 * What a data folder says of itself.
 *
 * @param copies the hashes of its durable blobs, whose bytes have not been checked
 * @param nodes the addresses of the members that it knows of
 * @param lastRun the highest number that it knows to have been given out or skipped
 * @param unreadable the files and folders that could not be read whole
 */
public record DiskContents(
        List<RunListing> runs,
        RunStarts starts,
        Tombstones tombstones,
        Set<String> copies,
        List<Address> nodes,
        long lastRun,
        List<String> unreadable) {
    public DiskContents(List<RunListing> runs, Set<String> copies, List<Address> nodes) {
        this(runs, RunStarts.NONE, Tombstones.NONE, copies, nodes, 0, List.of());
    }

    /** Says whether this disk may have a copy of a run's blob that another has not. */
    public boolean mayHoldMoreThan(DiskContents other) {
        return !unreadable.isEmpty()
                || runs.stream()
                        .flatMap(RunListing::blobs)
                        .map(BlobRef::sha256)
                        .anyMatch(sha256 -> copies.contains(sha256) && !other.copies.contains(sha256));
    }
}
