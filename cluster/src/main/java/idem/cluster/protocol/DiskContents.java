package idem.cluster.protocol;

import idem.cluster.ledger.RunListing;
import idem.cluster.transport.Address;
import java.util.List;
import java.util.Set;

/**
 * What a data folder says of itself.
 *
 * @param copies the hashes of its lasting blobs, whose bytes have not been checked
 * @param nodes the addresses of the members that it knows of
 * @param unreadable the files, of its index and its seats, that could not be read whole
 */
public record DiskContents(List<RunListing> runs, Set<String> copies, List<Address> nodes, List<String> unreadable) {
    public DiskContents(List<RunListing> runs, Set<String> copies, List<Address> nodes) {
        this(runs, copies, nodes, List.of());
    }
}
