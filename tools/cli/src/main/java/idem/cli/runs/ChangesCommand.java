package idem.cli.runs;

import idem.cli.command.ExitCode;
import idem.cli.connection.ClientCommand;
import idem.cli.report.Json;
import idem.cli.report.Table;
import idem.cluster.access.Change;
import idem.cluster.client.ClusterClient;
import idem.cluster.transport.Role;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code idem changes}. */
@Command(name = "changes", description = "List who has changed what in the cluster, a line each, the latest last.")
public final class ChangesCommand extends ClientCommand {
    @Option(names = "--by", paramLabel = "NAME", description = "Only those that were asked for under this name.")
    private @Nullable String name;

    @Override
    public int call(ClusterClient client) {
        cluster.require(Role.OPERATOR);
        List<Change> changes = client.access().changes().stream()
                .filter(change -> name == null || change.name().equals(name))
                .toList();
        json.print(
                changes.isEmpty()
                        ? "no changes"
                        : Table.text(changes.stream().map(ChangesCommand::line).toList()),
                new Json()
                        .put(
                                "changes",
                                changes.stream().map(ChangesCommand::json).toList()));
        return ExitCode.DONE;
    }

    private static String line(Change change) {
        String certificate = change.serial().isEmpty() ? "" : " (" + change.role() + ", " + change.serial() + ")";
        return Instant.ofEpochMilli(change.atMs()).truncatedTo(ChronoUnit.SECONDS) + "  " + change.name() + certificate
                + "  " + change.action() + "  [" + outcomeOf(change) + "]";
    }

    private static Json json(Change change) {
        return new Json()
                .put("at_ms", change.atMs())
                .put("name", change.name())
                .put("role", change.role())
                .put("serial", change.serial())
                .put("action", change.action())
                .put("outcome", outcomeOf(change));
    }

    private static String outcomeOf(Change change) {
        return change.outcome().isEmpty() ? "unknown" : change.outcome();
    }
}
