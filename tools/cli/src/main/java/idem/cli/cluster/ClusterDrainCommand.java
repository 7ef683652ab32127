package idem.cli.cluster;

import idem.cli.command.ExitCode;
import idem.cli.report.Json;
import idem.cluster.client.ClusterClient;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.transport.Address;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code idem cluster drain}. */
@Command(
        name = "drain",
        description = {
            "Move all work off some nodes, and wait until they can be stopped.",
            "That is when they run nothing, and every saved result that they hold has copies on nodes that stay."
                    + " Runs carry on meanwhile."
        })
final class ClusterDrainCommand extends NodesCommand {
    @Option(names = "--no-wait", description = "Return as soon as the draining has begun.")
    private boolean noWait;

    @Option(
            names = "--undo",
            description = "Let the nodes take work again. A restart undoes only the drain of a SIGTERM.")
    private boolean undo;

    @Override
    public int call(ClusterClient client) throws IOException {
        ClusterStatus status = client.status();
        List<Address> nodes = named(status);
        if (undo) {
            nodes.forEach(node -> client.drain(node, false));
        } else {
            drain(nodes, status, client);
            if (!noWait) {
                for (Address node : nodes) {
                    awaitDrained(node, client);
                }
            }
        }
        String state = undo ? "in service" : noWait ? "draining" : "drained";
        List<Address> voters =
                client.status().voters().stream().filter(nodes::contains).toList();
        json.print(
                nodes.stream().map(node -> node + " is " + state).collect(Collectors.joining("\n")),
                new Json().put("nodes", nodes).put("state", state).put("voters", voters));
        if (!undo && !noWait && !voters.isEmpty()) {
            stderr().println("still voting, until a spare node takes the replica: " + voters
                    + "; keep a majority of the voters running, or use `idem cluster remove`");
        }
        return ExitCode.DONE;
    }
}
