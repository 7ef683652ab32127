package idem.cluster.protocol;

import idem.cluster.ledger.RunListing;
import idem.cluster.transport.Address;
import idem.engine.ports.BlobRef;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a data folder says of itself.
 *
 * @param copies the hashes of its lasting blobs, whose bytes have not been checked
 * @param nodes the addresses of the members that it knows of
 * @param lastRun the highest number that it knows to have been given out or skipped
 * @param unreadable the files and folders that could not be read whole
 * @param stranded see {@link idem.cluster.index.ResultIndex#strand}
 */
public record DiskContents(
        List<RunListing> runs,
        Set<String> copies,
        List<Address> nodes,
        long lastRun,
        List<String> unreadable,
        List<RunListing> stranded,
        History history) {
    /**
     * Which history a disk is of.
     *
     * @param draws of all the leaders up to its mark, or none if they are not known
     * @param halted whether a seat's log shows that it met another
     */
    public record History(Set<Long> draws, boolean halted) {
        public static final History UNKNOWN = new History(Set.of(), false);

        /** Different eras share no leader, and one that merely lags has no leader of its own. */
        public boolean hasPartedFrom(History other) {
            return !Collections.disjoint(draws, other.draws)
                    && !draws.containsAll(other.draws)
                    && !other.draws.containsAll(draws);
        }
    }

    public DiskContents(List<RunListing> runs, Set<String> copies, List<Address> nodes) {
        this(runs, copies, nodes, 0, List.of(), List.of(), History.UNKNOWN);
    }

    /** Says whether this disk may have a copy of a run's blob that another has not. */
    public boolean mayHoldMoreThan(DiskContents other) {
        return !unreadable.isEmpty()
                || Stream.concat(runs.stream(), stranded.stream())
                        .flatMap(RunListing::blobs)
                        .map(BlobRef::sha256)
                        .anyMatch(sha256 -> copies.contains(sha256) && !other.copies.contains(sha256));
    }
}
