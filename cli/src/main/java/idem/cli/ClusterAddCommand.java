package idem.cli;

import idem.cluster.client.ClusterClient;
import idem.cluster.local.Lifetime;
import idem.cluster.local.LocalCluster;
import idem.cluster.local.LocalRoll;
import idem.cluster.local.NodeOptions;
import idem.cluster.net.Address;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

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

    @Override
    int call(ClusterClient client) throws IOException {
        if (!LocalRoll.isLocal(cluster.load())) {
            throw CommandException.badUsage("this cluster is not local; copy " + cluster.folder()
                    + " to the new machine, and run `idem node --address HOST:PORT --data DIR` there");
        }
        int count = local.nodesOr(1);
        NodeOptions options = local.forEachOf(client.status().live().size() + count);
        List<Address> added = new ArrayList<>();
        while (added.size() < count) {
            added.add(LocalRoll.add(cluster.folder()));
        }
        try (LocalCluster up = Setup.attempt(() -> LocalCluster.start(cluster.folder(), options, Lifetime.DETACHED))) {
            up.leaveRunning();
            List<Json> nodes = added.stream()
                    .map(up::nodeAt)
                    .map(ClusterUpCommand::describe)
                    .toList();
            json.print(
                    added.stream().map(address -> address + " has joined").collect(Collectors.joining("\n")),
                    new Json().put("nodes", nodes));
        }
        return ExitCode.DONE;
    }
}
