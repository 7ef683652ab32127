package idem.cli.report;

import idem.cluster.protocol.RunStatus;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** Some of a cluster's runs, a line each. */
public record RunList(List<RunStatus> runs) {
    public String text() {
        Table table = new Table(">run", "name", "phase", ">priority", ">results", "submitted", "by", "key", "error");
        for (RunStatus run : runs) {
            table.add(
                    Long.toString(run.id()),
                    run.origin().title(),
                    StatusReport.word(run.verdict())
                            + (run.isQueued() ? " (" + run.placeInQueue() + ")" : "")
                            + (run.hold().isEmpty() ? "" : ", held"),
                    Integer.toString(run.origin().booking().priority()),
                    Units.count(run.results()),
                    Instant.ofEpochMilli(run.origin().submittedAtMillis())
                            .truncatedTo(ChronoUnit.SECONDS)
                            .toString(),
                    run.origin().submitter(),
                    run.origin().booking().key(),
                    run.error());
        }
        return runs.isEmpty()
                ? "no runs"
                : Table.text(table.lines(runs.size()).stream().skip(1).toList());
    }

    public Json json() {
        return new Json().put("runs", runs.stream().map(StatusReport::json).toList());
    }
}
