package idem.cli.runs;

import idem.cli.command.ExitCode;
import idem.cli.connection.ClientCommand;
import idem.cli.connection.RunOption;
import idem.cli.report.Json;
import idem.cli.submit.BookingOptions;
import idem.cluster.client.ClusterClient;
import idem.cluster.protocol.RunStatus;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code idem hold}. */
@Command(
        name = "hold",
        description = "Keep a run from being deleted, whether by `idem delete` or by the retention rule.")
public final class HoldCommand extends ClientCommand {
    @Parameters(paramLabel = "RUN", description = "A run's number or identity.")
    private String name = "";

    @Option(names = "--reason", paramLabel = "TEXT", description = "What to tell whoever tries to delete it.")
    private String reason = "no reason was given";

    @Option(names = "--release", description = "Lift the hold.")
    private boolean release;

    @Override
    public int call(ClusterClient client) throws IOException {
        String hold = release ? "" : BookingOptions.checked("--reason", reason);
        if (!release) {
            cluster.safeguards().allowBrake();
        }
        RunOption run = RunOption.naming(name);
        RunStatus found = cluster.checkedRun(client, run, stderr());
        json.nameRun(found.id(), found.identity());
        client.hold(found.identity(), hold);
        cluster.rememberedHolds().note(client, found.identity());
        json.print("run " + found.id() + (release ? " is not held" : " is held"), new Json().put("hold", hold));
        return ExitCode.DONE;
    }
}
