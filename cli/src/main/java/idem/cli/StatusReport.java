package idem.cli;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.RunStatus;
import idem.engine.run.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** A cluster's status, for people and for scripts. */
record StatusReport(ClusterStatus status) {
    /** In a larger cluster, the text lists only the voters and the nodes that need attention. */
    private static final int MOST_NODES_LISTED = 20;

    String text() {
        List<NodeRecord> nodes = status.nodes().stream()
                .filter(node -> !node.standing().isRetired())
                .toList();
        List<String> lines = new ArrayList<>();
        lines.add(status.live().size() + " of " + nodes.size() + " nodes are live"
                + (status.settled() ? "" : "; the control group is short of a voter, or changing"));
        nodes.stream()
                .filter(node -> nodes.size() <= MOST_NODES_LISTED
                        || !node.isLive()
                        || !role(node).equals("worker"))
                .forEach(node -> lines.add(String.format(
                        Locale.ROOT,
                        "  %-21s %-9s %-6s on %s, cores: %d",
                        node.address(),
                        node.draining() ? "draining" : word(node.standing()),
                        role(node),
                        node.who().machine(),
                        node.who().cores())));
        status.runs().forEach(run -> lines.add(line(run)));
        return String.join(System.lineSeparator(), lines);
    }

    Json json() {
        return new Json()
                .put("leader", status.leader().address())
                .put("settled", status.settled())
                .put("nodes", status.nodes().stream().map(this::json).toList())
                .put("runs", status.runs().stream().map(StatusReport::json).toList());
    }

    static String line(RunStatus run) {
        String progress = run.phase() == Phase.RUNNING
                ? String.format(
                        Locale.ROOT,
                        "objects: %,d, requests: %,d, ",
                        run.progress().objects(),
                        run.progress().requests())
                : "";
        return String.format(
                Locale.ROOT,
                "run %d, %s: %s (%sresults: %,d, recoveries: %d)%s",
                run.id(),
                run.origin().name(),
                word(run.phase()),
                progress,
                run.results(),
                run.recoveries(),
                run.error().isEmpty() ? "" : ": " + run.error());
    }

    static Json json(RunStatus run) {
        return new Json()
                .put("run", run.id())
                .put("name", run.origin().name())
                .put("phase", word(run.phase()))
                .put("objects", run.progress().objects())
                .put("requests", run.progress().requests())
                .put("results", run.results())
                .put("recoveries", run.recoveries())
                .put("error", run.error());
    }

    static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    private Json json(NodeRecord node) {
        return new Json()
                .put("node", node.node())
                .put("disk", node.disk())
                .put("address", node.address())
                .put("machine", node.who().machine())
                .put("cores", node.who().cores())
                .put("standing", word(node.standing()))
                .put("draining", node.draining())
                .put("role", role(node));
    }

    private String role(NodeRecord node) {
        if (node.standing().isRetired() || !status.voters().contains(node.address())) {
            return "worker";
        }
        return node.address().equals(status.leader().address()) ? "leader" : "voter";
    }
}
