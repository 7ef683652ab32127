package idem.cli.runs;

import idem.cli.command.CommandException;
import idem.cli.command.Errors;
import idem.cli.command.ExitCode;
import idem.cli.connection.ClientCommand;
import idem.cli.report.Json;
import idem.cli.report.Table;
import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.Deletions;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.RunStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code idem retention}. */
@Command(
        name = "retention",
        description = "Show or set how long the cluster keeps a run once it is over. At first that is for ever.")
public final class RetentionCommand extends ClientCommand {
    /** It has no minutes, since whoever wrote 6m for six months would lose every run. */
    private static final Pattern TIME = Pattern.compile("([1-9]\\d{0,5})([dhs])");

    private static final String LETTERS = "dhs";
    private static final List<TimeUnit> UNITS = List.of(TimeUnit.DAYS, TimeUnit.HOURS, TimeUnit.SECONDS);
    private static final String OFF = "off";

    @Parameters(
            arity = "0..1",
            paramLabel = "TIME",
            description = "Days, hours or seconds, as in 90d, 12h or 30s; or off.")
    private @Nullable String time;

    @Option(
            names = "--confirm",
            description =
                    "After a recovery or a power cut, confirm that this rule and the runs' holds are right, so that runs may be deleted again.")
    private boolean confirm;

    @Override
    public int call(ClusterClient client) throws IOException {
        if (time != null) {
            set(parse(time), client);
        } else if (confirm) {
            throw CommandException.badUsage(
                    "say which rule you confirm, as in `idem retention 90d --confirm` or `idem retention off --confirm`");
        }
        ClusterStatus status = time == null ? client.status() : Errors.afterChange(client::status);
        if (confirm && status.deletionsAreSuspended()) {
            throw CommandException.runFailed(
                    "the rule is set, but another recovery has begun since; check the holds, and confirm again");
        }
        long keepMs = status.keepMs();
        List<RunStatus> held =
                status.runs().stream().filter(run -> !run.hold().isEmpty()).toList();
        json.print(
                Table.text(lines(status, held)),
                new Json()
                        .put("keep_seconds", keepMs == 0 ? null : TimeUnit.MILLISECONDS.toSeconds(keepMs))
                        .put("awaits_archive", status.retentionAwaitsArchive())
                        .put("deletions_suspended", status.deletionsAreSuspended())
                        .put(
                                "holds",
                                held.stream()
                                        .map(run -> new Json()
                                                .put("run", run.id())
                                                .put("identity", run.identity())
                                                .put("reason", run.hold())
                                                .put(
                                                        "in_doubt",
                                                        status.tombstones()
                                                                .holds()
                                                                .isInDoubt(run.identity())))
                                        .toList()));
        return ExitCode.DONE;
    }

    private void set(Duration keep, ClusterClient client) throws IOException {
        // A confirmation lets `delete` work again, so it is no mere brake.
        if (keep.isZero() && !confirm) {
            cluster.safeguards().allowBrake();
        }
        long suspension = confirm ? client.status().suspension() : Deletions.NOT_SUSPENDED;
        client.retain(
                keep,
                !keep.isZero() && cluster.safeguards().choiceOf(client).store().isPresent(),
                suspension);
    }

    private static List<String> lines(ClusterStatus status, List<RunStatus> held) {
        long keepMs = status.keepMs();
        List<String> lines = new ArrayList<>();
        lines.add(
                keepMs == 0
                        ? "runs are kept until they are deleted"
                        : "a run is deleted once it has been over for " + describe(keepMs)
                                + " under this rule, unless it is held"
                                + (status.retentionAwaitsArchive() ? " or not yet archived" : ""));
        held.forEach(run -> lines.add("run " + run.id() + " is held (" + Table.printable(run.hold()) + ")"
                + (status.tombstones().holds().isInDoubt(run.identity())
                        ? ", by an earlier version, which may have released it; hold it again, or release it"
                        : "")));
        Optional<String> doubt = status.deletionsAreSuspended()
                ? Optional.of("no run is deleted for now, since a restore or a recovery may have lost changes")
                : status.doubtAboutHolds();
        doubt.ifPresent(
                why -> lines.add("! " + why + "; hold any run that is missing here, and then run `idem retention "
                        + (keepMs == 0 ? OFF : describe(keepMs)) + " --confirm`, or name another rule"));
        return lines;
    }

    private static Duration parse(String text) {
        if (text.equals(OFF)) {
            return Duration.ZERO;
        }
        Matcher parts = TIME.matcher(text);
        if (!parts.matches()) {
            throw CommandException.badUsage(
                    "'" + text + "' is no time to keep runs for; give one such as 90d, 12h or 30s, or off");
        }
        return Duration.of(
                Long.parseLong(parts.group(1)),
                UNITS.get(LETTERS.indexOf(parts.group(2))).toChronoUnit());
    }

    private static String describe(long millis) {
        TimeUnit unit = UNITS.stream()
                .filter(each -> millis % each.toMillis(1) == 0)
                .findFirst()
                .orElse(TimeUnit.SECONDS);
        return Long.toString(millis / unit.toMillis(1)) + LETTERS.charAt(UNITS.indexOf(unit));
    }
}
