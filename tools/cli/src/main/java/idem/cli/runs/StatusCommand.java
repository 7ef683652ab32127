package idem.cli.runs;

import idem.cli.command.CommandException;
import idem.cli.command.Errors;
import idem.cli.command.ExitCode;
import idem.cli.connection.ClientCommand;
import idem.cli.connection.RunOption;
import idem.cli.report.EditReport;
import idem.cli.report.Ending;
import idem.cli.report.Json;
import idem.cli.report.ReuseReport;
import idem.cli.report.StatusReport;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.ClusterException;
import idem.cluster.client.Inspection;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Reuse;
import idem.cluster.protocol.RunStatus;
import idem.engine.run.Phase;
import idem.engine.trace.RunTrace;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code idem status}. */
@Command(
        name = "status",
        description = {
            "Show each node's health, and why a run is slow or stuck.",
            "It names what sets the pace, the busiest classes and objects, who waits for what at which line,"
                    + " the deepest queues, and where the latest results' time went. docs/monitoring.md explains each column."
        })
public final class StatusCommand extends ClientCommand {
    /** Longer than an election, and short enough that "no leader" is an answer rather than a hang. */
    public static final Duration PATIENCE = Duration.ofSeconds(10);

    @Mixin
    private RunOption run = new RunOption();

    @Option(names = "--object", paramLabel = "NAME", description = "Show only which node runs this object of RUN.")
    private @Nullable String object;

    @Override
    public Duration patience() {
        return PATIENCE;
    }

    @Override
    public int call(ClusterClient client) throws IOException {
        client.acceptIfBehind().ifPresent(why -> {
            Errors.warn(stderr(), why);
            json.add("behind", true, "an older state");
        });
        if (object != null) {
            locate(client, cluster.checkedRun(client, run, stderr()), object);
        } else if (run.isGiven()) {
            showOne(client, cluster.checkedRun(client, run, stderr()).id());
        } else {
            cluster.warnOfForgotten(client, stderr());
            showAll(client);
        }
        return ExitCode.DONE;
    }

    private void showAll(ClusterClient client) {
        Inspection inspection = client.inspect(_ -> true);
        var report = new StatusReport(inspection, inspection.status().runs(), traces(client, inspection));
        json.print(report.text(), report.json());
    }

    private void showOne(ClusterClient client, long id) {
        Inspection inspection = client.inspect(other -> other == id);
        RunStatus status = inspection.status().runs().stream()
                .filter(other -> other.id() == id)
                .findAny()
                .orElseThrow(() -> CommandException.badUsage("run " + id + " has just been deleted from this cluster"));
        json.nameRun(id, status.identity());
        var report = new StatusReport(inspection, List.of(status), traces(client, inspection));
        var text = new StringBuilder(report.text() + System.lineSeparator() + "  identity: " + status.identity());
        Json fields = report.json();
        ending(client, status).ifPresent(ending -> {
            text.append(ending.text());
            fields.put("ending", ending.json());
        });
        Reuse reuse = status.origin().booking().reuse();
        if (ReuseReport.isWanted(reuse)) {
            ReuseReport reused = ReuseReport.of(client, status);
            Optional<EditReport> edits = edits(client, status, inspection);
            text.append(System.lineSeparator() + "  " + reused.text());
            reused.changedObjects().forEach(line -> text.append(System.lineSeparator() + "    " + line));
            edits.ifPresent(
                    found -> found.lines().forEach(line -> text.append(System.lineSeparator() + "    " + line)));
            fields.put(
                    "reuse",
                    reused.json().put("edits", edits.map(EditReport::json).orElse(null)));
        }
        json.print(text.toString(), fields);
    }

    /** Compares a run with its base, unless that has been deleted. */
    private Optional<EditReport> edits(ClusterClient client, RunStatus run, Inspection inspection) {
        try {
            return inspection.status().runs().stream()
                    .filter(base -> base.identity()
                            .equals(run.origin().booking().reuse().base()))
                    .findAny()
                    .map(base -> new EditReport(client, base.origin(), run.origin()));
        } catch (ClusterException e) {
            Errors.warn(stderr(), "run " + run.id() + " can't be compared with its base: " + e.getMessage());
            return Optional.empty();
        }
    }

    /** The disks that hold a run's outcome may be lost or down, which is no reason to hold back the rest. */
    private Optional<Ending> ending(ClusterClient client, RunStatus status) {
        try {
            return status.phase() == Phase.FINISHED
                    ? Optional.of(new Ending(client.outcome(status)))
                    : Optional.empty();
        } catch (ClusterException e) {
            Errors.warn(stderr(), "the receipt of run " + status.id() + " can't be had: " + e.getMessage());
            return Optional.empty();
        }
    }

    private static Map<Long, RunTrace> traces(ClusterClient client, Inspection inspection) {
        return inspection.runs().stream()
                .map(running -> running.status().id())
                .collect(Collectors.toMap(id -> id, client::trace));
    }

    private void locate(ClusterClient client, RunStatus found, String name) {
        json.nameRun(found.id(), found.identity());
        NodeRecord node = client.nodeOf(found.id(), name)
                .orElseThrow(
                        () -> CommandException.runFailed("no node runs " + name + " now; " + StatusReport.line(found)));
        json.print(
                name + " of run " + found.id() + " is on " + node,
                new Json()
                        .put("run", found.id())
                        .put("object", name)
                        .put("node", node.node())
                        .put("address", node.address().node())
                        .put("machine", node.who().machine()));
    }
}
