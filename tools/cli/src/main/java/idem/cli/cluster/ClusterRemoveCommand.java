package idem.cli.cluster;

import idem.cli.command.CommandException;
import idem.cli.command.ExitCode;
import idem.cli.report.Json;
import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.local.LocalRoll;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.transport.Address;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code idem cluster remove}. */
@Command(
        name = "remove",
        description = {
            "Drain some nodes, and then take them out for good.",
            "Their processes stop, and their data folders can be deleted. Runs carry on meanwhile."
        })
final class ClusterRemoveCommand extends NodesCommand {
    @Option(
            names = "--lost",
            description =
                    "Don't wait for copies of what a node that is down holds. A result that is only there is lost.")
    private boolean lost;

    @Override
    public int call(ClusterClient client) throws IOException, InterruptedException {
        ClusterStatus status = client.status();
        List<Address> nodes = named(status);
        List<NodeRecord> members = status.nodes().stream()
                .filter(node -> !node.standing().isRetired())
                .toList();
        List<Address> founders = cluster.load().founders();
        List<NodeRecord> founding = members.stream()
                .filter(node -> founders.contains(node.address()))
                .toList();
        // One that is down may never return, so it can't stand in for one that is up.
        List<NodeRecord> live = founding.stream().filter(NodeRecord::isLive).toList();
        if ((live.isEmpty() ? founding : live).stream().map(NodeRecord::address).allMatch(nodes::contains)) {
            throw CommandException.badUsage("clients and new nodes find the cluster through " + founders
                    + ", and none of those would be left and up; keep one, or first start a new node at one of them");
        }
        drain(nodes, status, client);
        for (NodeRecord node : members) {
            if (nodes.contains(node.address()) && (node.isLive() || !lost)) {
                awaitDrained(node.address(), client);
            }
        }
        for (Address node : nodes) {
            client.remove(node);
            var _ = LocalRoll.remove(cluster.folder(), node);
        }
        json.print(
                nodes.stream().map(node -> node + " is removed").collect(Collectors.joining("\n")),
                new Json().put("nodes", nodes).put("state", "removed"));
        return ExitCode.DONE;
    }
}
