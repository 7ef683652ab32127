package idem.cluster.client;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.protocol.RunStatus;
import idem.engine.insight.CoreUsage;
import idem.engine.insight.HostView;
import idem.engine.insight.ObjectSummary;
import java.util.Map;
import java.util.OptionalLong;

/**
 * What a running run is doing.
 *
 * @param hosts the nodes that have shards of it and answered
 * @param objects the sum over those
 */
public record RunInspection(RunStatus status, Map<NodeRecord, HostView> hosts, ObjectSummary objects) {
    public static RunInspection of(RunStatus status, Map<NodeRecord, HostView> hosts) {
        return new RunInspection(
                status,
                hosts,
                ObjectSummary.sum(hosts.values().stream().map(HostView::objects).toList()));
    }

    public CoreUsage effort() {
        return hosts.values().stream().map(HostView::effort).reduce(CoreUsage.NONE, CoreUsage::plus);
    }

    public int cores() {
        return hosts.keySet().stream().mapToInt(node -> node.who().cores()).sum();
    }

    public int shards() {
        return status.owners().size();
    }

    /** Counts the shards that {@link #objects} covers. One that is being moved may be seen at both ends. */
    public int shardsSeen() {
        return Math.min(
                shards(),
                hosts.values().stream()
                        .mapToInt(host -> host.shards() - host.silent().size())
                        .sum());
    }

    /** Takes the oldest, since a node that has just joined heard of the last commit late. Only those that answered can tell. */
    public OptionalLong checkpointAgeMs() {
        return hosts.values().stream().mapToLong(HostView::checkpointAgeMs).max();
    }
}
