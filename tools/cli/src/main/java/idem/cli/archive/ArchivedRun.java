package idem.cli.archive;

import idem.cli.report.Json;
import idem.cli.report.StatusReport;
import idem.cli.report.Table;
import idem.cluster.protocol.RunStatus;
import idem.engine.run.Phase;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** A run's entry in an {@link Archive}'s index. The names of its fields are those in the JSON, which every later build must read. */
public record ArchivedRun(
        long run, String identity, String name, String key, String submitted, String phase, String error, int results) {
    public ArchivedRun {
        Stream.of(identity, name, key, submitted, phase, error).forEach(Objects::requireNonNull);
    }

    public static ArchivedRun of(RunStatus status) {
        return new ArchivedRun(
                status.id(),
                status.identity(),
                status.origin().title(),
                status.origin().booking().key(),
                Instant.ofEpochMilli(status.origin().submittedAtMillis())
                        .truncatedTo(ChronoUnit.SECONDS)
                        .toString(),
                StatusReport.word(status.verdict()),
                status.error(),
                status.results());
    }

    /** Says whether this knows more of the run than an earlier entry, as it may after a recovery. */
    public boolean exceeds(ArchivedRun earlier) {
        return results > earlier.results
                || (results == earlier.results
                        && !phase.equals(earlier.phase)
                        && phase.equals(StatusReport.word(Phase.FINISHED)));
    }

    public Json json() {
        return new Json()
                .put("run", run)
                .put("identity", identity)
                .put("name", name)
                .put("key", key)
                .put("submitted", submitted)
                .put("phase", phase)
                .put("error", error)
                .put("results", results);
    }

    /** Describes some runs, a line each. */
    public static String text(List<ArchivedRun> runs) {
        Table table = new Table(">run", "name", "phase", ">results", "submitted", "identity", "key", "error");
        runs.forEach(one -> table.add(
                Long.toString(one.run),
                one.name,
                one.phase,
                Integer.toString(one.results),
                one.submitted,
                one.identity,
                one.key,
                one.error));
        return runs.isEmpty()
                ? "no runs"
                : Table.text(table.lines(runs.size()).stream().skip(1).toList());
    }
}
