package idem.cli.runs;

import idem.cli.command.Errors;
import idem.cli.command.ExitCode;
import idem.cli.connection.ClientCommand;
import idem.cli.connection.RunOption;
import idem.cli.report.StatusReport;
import idem.cluster.client.ClusterClient;
import idem.cluster.protocol.RunStatus;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code idem cancel}. */
@Command(name = "cancel", description = "Stop a run. The results that it has saved stay.")
public final class CancelCommand extends ClientCommand {
    @Mixin
    private RunOption run = new RunOption();

    @Override
    public int call(ClusterClient client) throws IOException {
        RunStatus found = cluster.checkedRun(client, run, stderr());
        long id = found.id();
        json.nameRun(id, found.identity());
        client.cancel(id);
        RunStatus status =
                Errors.afterChange(() -> client.watch(id, 0, Duration.ZERO).status());
        cluster.rememberedHolds().note(client, found.identity());
        json.print(StatusReport.line(status), StatusReport.json(status));
        return ExitCode.DONE;
    }
}
