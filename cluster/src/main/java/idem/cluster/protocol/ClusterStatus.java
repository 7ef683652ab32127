package idem.cluster.protocol;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.net.Address;
import java.util.List;

/**
 * The cluster as its leader sees it.
 *
 * @param nodes every disk that has ever joined, by its number
 * @param voters where the control group's seats are
 * @param settled whether every one of those seats is serving, with no change under way
 */
public record ClusterStatus(
        Leader leader, List<NodeRecord> nodes, List<Address> voters, boolean settled, List<RunStatus> runs) {
    public List<NodeRecord> live() {
        return nodes.stream().filter(NodeRecord::isLive).toList();
    }
}
