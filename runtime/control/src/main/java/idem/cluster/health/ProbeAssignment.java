package idem.cluster.health;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.overlay.Grid;
import idem.cluster.protocol.Leader;
import idem.cluster.transport.Address;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A node's duties under one view.
 *
 * @param subjects the nodes that it must watch
 * @param calm whether failures may take longer to find, since no run is waiting or the machine is crowded
 */
public record ProbeAssignment(
        NodeRecord self, List<NodeRecord> subjects, Leader leader, List<Address> voters, boolean calm) {
    /** A node watches those whose judge it is, and a voter watches the other voters too. */
    public static ProbeAssignment of(NodeRecord self, List<NodeRecord> live, Grid grid, Leader leader, boolean calm) {
        Address own = self.address();
        Set<Address> watched = new HashSet<>(grid.voters().contains(own) ? grid.voters() : List.of());
        grid.neighboursOf(own).stream()
                .filter(other -> grid.judgesOf(other).contains(own))
                .forEach(watched::add);
        watched.remove(own);
        List<NodeRecord> subjects =
                live.stream().filter(node -> watched.contains(node.address())).toList();
        return new ProbeAssignment(self, subjects, leader, grid.voters(), calm);
    }
}
