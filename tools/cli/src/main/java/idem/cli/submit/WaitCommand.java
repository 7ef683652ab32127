package idem.cli.submit;

import idem.cli.archive.ArchiveOption;
import idem.cli.command.CommandException;
import idem.cli.command.Deadline;
import idem.cli.connection.ClientCommand;
import idem.cli.connection.RunOption;
import idem.cli.manifest.ManifestOption;
import idem.cli.results.OutOption;
import idem.cli.runs.StatusCommand;
import idem.cluster.client.ClusterClient;
import idem.cluster.protocol.RunStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code idem wait}. */
@Command(
        name = "wait",
        description =
                "Wait for a run to end, as `idem submit` does, and exit as that would. Ctrl-C stops only the waiting.")
public final class WaitCommand extends ClientCommand {
    @Mixin
    private RunOption run = new RunOption();

    @ArgGroup(exclusive = false)
    private @Nullable OutOption out;

    @Mixin
    private ManifestOption manifest = new ManifestOption();

    @Mixin
    private ArchiveOption archive = new ArchiveOption();

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "Exit with 4 if the run is not over by then. It goes on.")
    private @Nullable Integer timeoutS;

    private Deadline deadline = new Deadline(null);

    /** During an outage, the timeout is checked only each time that this runs out. */
    @Override
    public Duration patience() {
        return timeoutS == null ? super.patience() : StatusCommand.PATIENCE;
    }

    @Override
    public ClusterClient connect() throws IOException, InterruptedException {
        if (timeoutS != null && timeoutS < 0) {
            throw CommandException.badUsage("--timeout takes 0 seconds or more, not " + timeoutS);
        }
        deadline = new Deadline(timeoutS == null ? null : Duration.ofSeconds(timeoutS));
        cluster.waitThroughOutages(deadline.onOutage("the cluster", stderr()));
        return super.connect();
    }

    @Override
    public int call(ClusterClient client) throws IOException {
        RunStatus found = cluster.checkedRun(client, run, stderr());
        deadline.hear(found);
        json.nameRun(found.id(), found.identity());
        if (out != null) {
            out.mayHold(List.of(), () -> client.resultsOf(found));
        }
        manifest.prepare(out);
        SubmittedRun waited = SubmittedRun.found(client, found);
        archive.orThatOf(cluster, client).ifPresent(waited::archiveWith);
        waited.giveUpAt(deadline);
        return waited.followAndReport(out, manifest, json, stderr());
    }
}
