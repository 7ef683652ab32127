package idem.cli.runs;

import idem.cli.command.ExitCode;
import idem.cli.connection.ClientCommand;
import idem.cli.connection.RunOption;
import idem.cli.report.Json;
import idem.cli.report.StatusReport;
import idem.cluster.client.ClusterClient;
import idem.cluster.protocol.RunStatus;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code idem delete}. */
@Command(
        name = "delete",
        description = "Delete a run that is over, with its results, for good. An archive keeps its copy.")
public final class DeleteCommand extends ClientCommand {
    @Parameters(paramLabel = "RUN", description = "A run's number or identity.")
    private String name = "";

    @Override
    public int call(ClusterClient client) throws IOException {
        RunOption run = RunOption.naming(name);
        RunStatus found = cluster.checkedRun(client, run, stderr());
        json.nameRun(found.id(), found.identity());
        client.delete(found.identity());
        json.print("deleted " + StatusReport.line(found), new Json().put("deleted", true));
        return ExitCode.DONE;
    }
}
