package idem.cli.archive;

import idem.cli.command.CommandException;
import idem.cli.command.Errors;
import idem.cli.command.ExitCode;
import idem.cli.connection.ClientCommand;
import idem.cli.connection.RunOption;
import idem.cli.report.Json;
import idem.cluster.client.ClusterClient;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.RunStatus;
import idem.engine.run.Phase;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code idem archive}. */
@Command(name = "archive", description = "Copy the runs that are over to an archive, unless it has them.")
public final class ArchiveCommand extends ClientCommand {
    @Parameters(arity = "0..1", paramLabel = "RUN", description = "A run's number or identity (default: all).")
    private @Nullable String name;

    @Mixin
    private ArchiveOption archive = new ArchiveOption();

    @Override
    public int call(ClusterClient client) throws IOException {
        Archiver archiver = archive.orThatOf(cluster, client)
                .orElseThrow(() -> CommandException.badUsage("this cluster has no archive; name one with --archive"));
        List<RunStatus> runs = chosen(client);
        ClusterStatus known = client.status();
        List<Archiver.Archived> archived = new ArrayList<>();
        List<RunStatus> failed = new ArrayList<>();
        for (RunStatus run : runs) {
            try {
                Archiver.Archived copy = archiver.add(client, run, stderr());
                RunOption.requireAllKnown(run, known);
                archived.add(copy);
            } catch (CommandException | IOException e) {
                // A lost result or a damaged entry must not keep all later runs out. A store that is down would fail
                // each of them, slowly.
                archiver.archive().requireReachable();
                Errors.say(stderr(), "run " + run.id() + " is not archived: " + Errors.describe(e));
                failed.add(run);
            }
        }
        archiver.report(client, archived, failed, stderr());
        List<Long> added = archived.stream()
                .filter(Archiver.Archived::wasAdded)
                .map(one -> one.run().id())
                .toList();
        json.print(
                "runs added to " + archiver.archive().store() + ": " + added.size() + "; there already: "
                        + (archived.size() - added.size()),
                new Json()
                        .put("added", added)
                        .put("failed", failed.stream().map(RunStatus::id).toList()));
        return failed.isEmpty() ? ExitCode.DONE : ExitCode.RUN_FAILED;
    }

    private List<RunStatus> chosen(ClusterClient client) throws IOException {
        if (name == null) {
            return cluster.warnOfForgotten(client, stderr()).runs().stream()
                    .filter(run -> run.phase() != Phase.RUNNING
                            && !run.origin().checks().isTwin())
                    .toList();
        }
        RunOption run = RunOption.naming(name);
        RunStatus found = cluster.checkedRun(client, run, stderr());
        if (found.origin().checks().isTwin()) {
            throw CommandException.badUsage(
                    "run " + found.id() + " is a twin, which has no results; archive the run that it confirms");
        }
        if (found.phase() == Phase.RUNNING) {
            throw CommandException.notOver("run " + found.id() + " is not over; `idem wait` archives it when it is");
        }
        return List.of(found);
    }
}
