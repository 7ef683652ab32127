package idem.cli;

import idem.cli.report.RunList;
import idem.cli.report.StatusReport;
import idem.cluster.client.ClusterClient;
import idem.cluster.protocol.RunStatus;
import idem.engine.run.Phase;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code idem runs}. */
@Command(name = "runs", description = "List the cluster's runs, a line each, the latest last.")
final class RunsCommand extends ClientCommand {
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

    @Override
    Duration patience() {
        return StatusCommand.PATIENCE;
    }

    @Override
    int call(ClusterClient client) throws IOException {
        List<String> known = Stream.of(Phase.values()).map(StatusReport::word).toList();
        if (!known.containsAll(phases)) {
            throw CommandException.badUsage("--phase takes some of " + String.join(", ", known));
        }
        var list =
                new RunList(candidates(client).stream().filter(this::isWanted).toList());
        json.print(list.text(), list.json());
        return ExitCode.DONE;
    }

    private List<RunStatus> candidates(ClusterClient client) throws IOException {
        if (named == null) {
            return cluster.warnOfForgotten(client, stderr()).runs();
        }
        RunOption run = RunOption.naming(named);
        return List.of(run.find(cluster.checkedStatus(client, run, stderr())));
    }

    private boolean isWanted(RunStatus run) {
        return (phases.isEmpty() || phases.contains(StatusReport.word(run.verdict())))
                && run.origin().title().contains(name)
                && (key == null || run.origin().booking().hasKey(key));
    }
}
