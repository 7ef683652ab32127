package idem.cli.runs;

import idem.cli.command.CommandException;
import idem.cli.command.Errors;
import idem.cli.command.ExitCode;
import idem.cli.connection.ClientCommand;
import idem.cli.report.Json;
import idem.cluster.client.ClusterClient;
import idem.cluster.protocol.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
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

    @Override
    public int call(ClusterClient client) throws IOException {
        if (time != null) {
            Duration keep = parse(time);
            if (keep.isZero()) {
                cluster.safeguards().allowBrake();
            }
            client.retain(
                    keep,
                    !keep.isZero()
                            && cluster.safeguards().choiceOf(client).store().isPresent());
        }
        ClusterStatus status = time == null ? client.status() : Errors.afterChange(client::status);
        long keepMs = status.keepMs();
        json.print(
                keepMs == 0
                        ? "runs are kept until they are deleted"
                        : "a run is deleted once it has been over for " + describe(keepMs)
                                + " under this rule, unless it is held"
                                + (status.retentionAwaitsArchive() ? " or not yet archived" : ""),
                new Json()
                        .put("keep_seconds", keepMs == 0 ? null : TimeUnit.MILLISECONDS.toSeconds(keepMs))
                        .put("awaits_archive", status.retentionAwaitsArchive()));
        return ExitCode.DONE;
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
