package idem.cli.runs;

import idem.cli.archive.Archive;
import idem.cli.archive.ArchiveOption;
import idem.cli.archive.ArchivedRun;
import idem.cli.command.CommandException;
import idem.cli.command.ExitCode;
import idem.cli.command.JsonOption;
import idem.cli.command.Subcommand;
import idem.cli.connection.ClusterOption;
import idem.cli.connection.RunOption;
import idem.cli.report.Json;
import idem.cli.report.RunList;
import idem.cli.report.StatusReport;
import idem.cluster.client.ClusterClient;
import idem.cluster.protocol.RunStatus;
import idem.engine.run.Phase;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code idem runs}. */
@Command(name = "runs", description = "List the cluster's runs, a line each, the latest last.")
public final class RunsCommand extends Subcommand {
    @Mixin
    private ClusterOption cluster = new ClusterOption();

    @Mixin
    private JsonOption json = new JsonOption();

    @Option(
            names = "--phase",
            paramLabel = "PHASE",
            split = ",",
            description = "Only those that are queued, running, finished, failed or cancelled.")
    private List<String> phases = new ArrayList<>();

    @Option(names = "--name", paramLabel = "TEXT", description = "Only those whose name contains this.")
    private String name = "";

    @Option(names = "--key", paramLabel = "KEY", description = "Only the one with this key.")
    private @Nullable String key;

    @Option(names = "--run", paramLabel = "RUN", description = "Only the one with this number or identity.")
    private @Nullable String named;

    @Option(
            names = "--archive",
            paramLabel = "PLACE",
            description = "Ask no cluster, but list this archive: a folder, or s3://BUCKET/PREFIX.")
    private @Nullable String archive;

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<String> known = Stream.of(Phase.values()).map(StatusReport::word).toList();
        if (!known.containsAll(phases)) {
            throw CommandException.badUsage("--phase takes some of " + String.join(", ", known));
        }
        if (archive != null) {
            Archive source = ArchiveOption.open(archive);
            List<ArchivedRun> all = named == null
                    ? source.runs()
                    : List.of(RunOption.naming(named).find(source));
            List<ArchivedRun> runs = all.stream()
                    .filter(run -> isWanted(run.phase(), run.name(), run.key()))
                    .toList();
            json.print(
                    ArchivedRun.text(runs),
                    new Json().put("runs", runs.stream().map(ArchivedRun::json).toList()));
            return ExitCode.DONE;
        }
        try (ClusterClient client = cluster.connect(StatusCommand.PATIENCE)) {
            var list = new RunList(candidates(client).stream()
                    .filter(run -> isWanted(
                            StatusReport.word(run.verdict()),
                            run.origin().title(),
                            run.origin().booking().key()))
                    .toList());
            json.print(list.text(), list.json());
        }
        return ExitCode.DONE;
    }

    private List<RunStatus> candidates(ClusterClient client) throws IOException {
        if (named == null) {
            return cluster.warnOfForgotten(client, stderr()).runs();
        }
        RunOption run = RunOption.naming(named);
        return List.of(cluster.checkedRun(client, run, stderr()));
    }

    private boolean isWanted(String phase, String title, String itsKey) {
        return (phases.isEmpty() || phases.contains(phase))
                && title.contains(name)
                && (key == null || (!key.isEmpty() && key.equals(itsKey)));
    }
}
