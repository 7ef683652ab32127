package idem.cli.report;

import idem.cluster.client.Inspection;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.ProcessMetrics;
import idem.cluster.protocol.Reply;
import idem.cluster.store.BlobStore;
import idem.engine.insight.HostView;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node's health, for people and for scripts.
 *
 * @param computing the process that runs its shards, of which the figures are, or null if that has yet to join
 * @param processMetrics null if it did not answer
 * @param hosted its parts in the runs that were asked about
 */
record NodeReport(
        NodeRecord node,
        @Nullable NodeRecord computing,
        String role,
        boolean slow,
        @Nullable ProcessMetrics processMetrics,
        Collection<HostView> hosted) {
    /** The order in which an operator wants them, when there is no room for all. */
    static final Comparator<NodeReport> MOST_NOTABLE_FIRST = Comparator.comparing(
                    (NodeReport report) -> report.health().equals("ok"))
            .thenComparingInt(report -> List.of("leader", "voter", "worker").indexOf(report.role))
            .thenComparing(NodeReport::busyCores, Comparator.reverseOrder());

    private static final double MUCH_GC = 0.25;
    private static final long LITTLE_DISK_BYTES = 1L << 30;

    static NodeReport of(NodeRecord node, Inspection inspection) {
        NodeRecord computing = inspection.status().computingFor(node).orElse(null);
        Reply.Inspected answer = inspection.answerFor(node);
        String role = roleOf(node, inspection.status());
        boolean slow = inspection.status().slowNodes().contains((computing == null ? node : computing).node());
        return answer == null
                ? new NodeReport(node, computing, role, slow, null, List.of())
                : new NodeReport(
                        node,
                        computing,
                        role,
                        slow,
                        answer.processMetrics(),
                        answer.runs().values());
    }

    static Table table(List<NodeReport> reports) {
        var table =
                new Table("NODE", "HEALTH", "ROLE", "MACHINE", ">SHARDS", ">BUSY CORES", ">HEAP", ">GC", ">FREE DISK");
        reports.forEach(report -> report.addTo(table));
        return table;
    }

    String health() {
        if (!node.isLive()) {
            return StatusReport.word(node.standing());
        }
        if (computing == null || !computing.isLive()) {
            return "no worker";
        }
        if (processMetrics == null) {
            return slow ? "slow" : "silent";
        }
        if (hasFullDisk()) {
            return "disk full";
        }
        if (hasFailingDisk()) {
            return "disk fails";
        }
        if (processMetrics.diskFreeBytes() < LITTLE_DISK_BYTES) {
            return "low on disk";
        }
        if (processMetrics.gcShare() > MUCH_GC) {
            return "low on heap";
        }
        return node.draining() ? "draining" : slow ? "slow" : "ok";
    }

    boolean hasFullDisk() {
        return processMetrics != null && BlobStore.isFull(processMetrics.diskFreeBytes());
    }

    /** With little room, what it could not store may only have been too large. */
    boolean hasFailingDisk() {
        return processMetrics != null
                && processMetrics.diskUnwritable()
                && processMetrics.diskFreeBytes() >= LITTLE_DISK_BYTES;
    }

    Json json() {
        Json json = new Json()
                .put("node", (computing == null ? node : computing).node())
                .put("disk", node.disk())
                .put("address", node.address())
                .put("machine", node.who().machine())
                .put("zone", node.who().zone())
                .put("server", node.isServer())
                .put("cores", node.who().cores())
                .put("processes", node.computes() ? 1 : 2)
                .put("build", node.who().build())
                .put("standing", StatusReport.word(node.standing()))
                .put("draining", node.draining())
                .put("slow", slow)
                .put("role", role)
                .put("health", health());
        return processMetrics == null
                ? json
                : json.put("shards", shards())
                        .put("busy_cores", busyCores())
                        .put("uptime_seconds", processMetrics.uptimeMs() / 1e3)
                        .put("gc_seconds", processMetrics.gcMs() / 1e3)
                        .put("heap_used_bytes", processMetrics.heapUsedBytes())
                        .put("heap_max_bytes", processMetrics.heapMaxBytes())
                        .put("disk_free_bytes", processMetrics.diskFreeBytes())
                        .put("sent_bytes", processMetrics.sentBytes())
                        .put("received_bytes", processMetrics.receivedBytes());
    }

    private void addTo(Table table) {
        String address = node.address().toString();
        String part = node.isServer() && role.equals("worker") ? "server" : role;
        String place = (node.who().zone().isEmpty() ? "" : node.who().zone() + "/")
                + node.who().machine();
        if (processMetrics == null) {
            table.add(address, health(), part, place, "", "", "", "", "");
        } else {
            table.add(
                    address,
                    health(),
                    part,
                    place,
                    Units.count(shards()),
                    Units.cores(busyCores()) + " of " + node.who().cores(),
                    Units.bytes(processMetrics.heapUsedBytes()) + " of " + Units.bytes(processMetrics.heapMaxBytes()),
                    Units.percent(processMetrics.gcShare()),
                    Units.bytes(processMetrics.diskFreeBytes()));
        }
    }

    private int shards() {
        return hosted.stream().mapToInt(HostView::shards).sum();
    }

    private double busyCores() {
        return hosted.stream().mapToDouble(host -> host.effort().total()).sum();
    }

    private static String roleOf(NodeRecord node, ClusterStatus status) {
        if (node.standing().isRetired() || !status.voters().contains(node.address())) {
            return "worker";
        }
        return node.address().equals(status.leader().address()) ? "leader" : "voter";
    }
}
