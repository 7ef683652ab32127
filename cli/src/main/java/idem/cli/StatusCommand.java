package idem.cli;

import idem.cluster.client.ClusterClient;
import picocli.CommandLine.Command;

/** {@code idem status}. */
@Command(name = "status", description = "Show a cluster's nodes and runs.")
final class StatusCommand extends ClientCommand {
    @Override
    int call(ClusterClient client) {
        StatusReport report = new StatusReport(client.status());
        json.print(report.text(), report.json());
        return ExitCode.DONE;
    }
}
