package idem.cluster.membership;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.transport.Address;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Gives each address its place in the grid: the order in which they first joined. So a node keeps its place whatever
 * disk and number it returns with, and nobody moves when another dies or joins.
 */
final class GridPositions {
    /** Places that were left for good are closed up this many at a time, which is the only thing that moves a node. */
    private static final int CLOSED_AT_ONCE = 32;

    private GridPositions() {}

    /** Takes every disk that has ever joined, by its number. */
    static List<Address> of(Collection<NodeRecord> disks) {
        Set<Address> inUse = disks.stream()
                .filter(disk -> !disk.standing().isRetired())
                .map(NodeRecord::address)
                .collect(Collectors.toSet());
        List<Address> vacated = disks.stream()
                .filter(disk -> !inUse.contains(disk.address()))
                .sorted(Comparator.comparingLong(NodeRecord::changedAt))
                .map(NodeRecord::address)
                .distinct()
                .toList();
        Set<Address> closed = Set.copyOf(vacated.subList(0, vacated.size() - vacated.size() % CLOSED_AT_ONCE));
        return disks.stream()
                .map(NodeRecord::address)
                .distinct()
                .filter(address -> !closed.contains(address))
                .toList();
    }
}
