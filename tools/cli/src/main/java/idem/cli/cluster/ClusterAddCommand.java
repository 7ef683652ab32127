package idem.cli.cluster;

import idem.cli.command.CommandException;
import idem.cli.command.ExitCode;
import idem.cli.command.Setup;
import idem.cli.connection.ClientCommand;
import idem.cli.report.Json;
import idem.cluster.client.ClusterClient;
import idem.cluster.local.LocalCluster;
import idem.cluster.local.LocalNode;
import idem.cluster.local.LocalRoll;
import idem.cluster.local.NodeOptions;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code idem cluster add}. */
@Command(
        name = "add",
        description = {
            "Start one more node of a local cluster, or --nodes more.",
            "Busy runs spread onto them. To add a machine to any other cluster, start `idem node` on it."
        })
final class ClusterAddCommand extends ClientCommand {
    @Mixin
    private LocalOptions local = new LocalOptions();

    @Option(names = "--twin", description = "Have the new nodes run only the twins that confirm runs.")
    private boolean twin;

    @Override
    public int call(ClusterClient client) {
        if (!LocalRoll.isLocal(cluster.load())) {
            throw CommandException.badUsage("this cluster is not local; copy " + cluster.folder()
                    + " to the new machine, and run `idem node --address HOST:PORT --data DIR` there");
        }
        int count = local.nodesOr(1);
        local.recallSizeFrom(cluster.folder());
        NodeOptions options = local.forEachStandingOf(client.status().live().size() + count);
        List<LocalNode> added = Setup.attempt(() -> LocalCluster.grow(cluster.folder(), count, options, twin));
        json.print(
                added.stream().map(node -> node.address() + " has joined").collect(Collectors.joining("\n")),
                new Json()
                        .put(
                                "nodes",
                                added.stream().map(ClusterUpCommand::describe).toList()));
        return ExitCode.DONE;
    }
}
