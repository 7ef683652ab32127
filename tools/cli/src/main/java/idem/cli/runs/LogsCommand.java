package idem.cli.runs;

import idem.cli.command.Errors;
import idem.cli.command.ExitCode;
import idem.cli.connection.ClientCommand;
import idem.cli.connection.RunOption;
import idem.cli.report.Json;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.LogReader;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.RunStatus;
import idem.engine.run.Phase;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code idem logs}. */
@Command(
        name = "logs",
        description = {
            "Show what a run's objects and tasks have printed or logged.",
            "Each line comes once, also after a replay. docs/debugging.md says how much is kept."
        })
public final class LogsCommand extends ClientCommand {
    private static final Duration GAP = Duration.ofMillis(500);

    @Mixin
    private RunOption run = new RunOption();

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "OBJECT",
            description = "Show only this object's lines, with those of its children and its tasks.")
    private String object = "";

    @Option(
            names = {"-f", "--follow"},
            description = "Go on showing new lines until the run has stopped.")
    private boolean follow;

    @Override
    public int call(ClusterClient client) throws IOException, InterruptedException {
        ClusterStatus status = cluster.checkedStatus(client, run, stderr());
        RunStatus found = run.find(status);
        json.nameRun(found.id(), found.identity());
        LogReader reader = client.logOf(found.identity(), object);
        var printer = new LogPrinter(stdout(), json.isWanted());
        printer.addAll(reader.read(status.liveProcesses()));
        if (follow) {
            client.waitThroughOutages(why -> Errors.warn(stderr(), "still following run " + found.id() + ": " + why));
        }
        while (follow && isRunning(status, found) && !stdout().checkError()) {
            Thread.sleep(GAP);
            status = client.status();
            printer.addAll(reader.read(status.liveProcesses()));
        }
        Json counts = printer.finish(reader, stderr());
        if (json.isWanted()) {
            json.print("", counts);
        } else if (printer.isEmpty()) {
            stderr().println("the nodes have no lines of " + (object.isEmpty() ? "" : object + " in ") + "run "
                    + found.id());
        }
        return ExitCode.DONE;
    }

    private static boolean isRunning(ClusterStatus status, RunStatus run) {
        return status.runs().stream()
                .anyMatch(other -> other.identity().equals(run.identity()) && other.phase() == Phase.RUNNING);
    }
}
