package idem.cli;

import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.protocol.RunStatus;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code idem status}. */
@Command(name = "status", description = "Show a cluster's nodes and runs.")
final class StatusCommand extends ClientCommand {
    @Mixin
    private RunOption run = new RunOption();

    @Option(names = "--object", paramLabel = "NAME", description = "Show only which node runs this object of RUN.")
    private @Nullable String object;

    @Override
    int call(ClusterClient client) {
        if (object == null) {
            StatusReport report = new StatusReport(client.status());
            json.print(report.text(), report.json());
        } else {
            locate(client, object);
        }
        return ExitCode.DONE;
    }

    private void locate(ClusterClient client, String name) {
        RunStatus found = run.find(client);
        NodeRecord node = client.nodeOf(found.id(), name)
                .orElseThrow(
                        () -> CommandException.runFailed("no node runs " + name + " now; " + StatusReport.line(found)));
        json.print(
                name + " of run " + found.id() + " is on " + node,
                new Json()
                        .put("run", found.id())
                        .put("object", name)
                        .put("node", node.node())
                        .put("address", node.address())
                        .put("machine", node.who().machine()));
    }
}
