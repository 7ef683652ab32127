package idem.cli.runs;

import idem.cli.command.Errors;
import idem.cli.report.Json;
import idem.cli.report.Table;
import idem.cli.report.Units;
import idem.cluster.client.LogReader;
import idem.verifier.logs.LogLines;
import idem.verifier.logs.LogMessage;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;

/** Prints a program's log, as text or as one line of JSON for each of its lines. */
public final class LogPrinter {
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("HH:mm:ss.SSS").withZone(ZoneOffset.UTC);

    private final PrintWriter out;
    private final boolean asJson;
    private final LogLines lines = new LogLines(this::print);
    private long timeMs;
    private long printed;
    private long missing;

    public LogPrinter(PrintWriter out, boolean asJson) {
        this.out = out;
        this.asJson = asJson;
    }

    /** Takes a message as it is written, on any thread. */
    public synchronized void addNow(LogMessage message) {
        timeMs = System.currentTimeMillis();
        lines.add(message);
    }

    public void addAll(List<LogReader.Item> items) {
        for (LogReader.Item item : items) {
            timeMs = item.timeMs();
            LogMessage next = item.message();
            if (item.missingBefore() > 0) {
                missing += item.missingBefore();
                String gap = "messages dropped here: " + Units.count(item.missingBefore()) + "\n";
                lines.add(new LogMessage(next.author(), next.number() - 1, next.request(), "idem", gap));
            }
            lines.add(next);
        }
    }

    public synchronized void finish() {
        lines.finish();
    }

    /** Ends a cluster's log, warns of what it lacks, and returns the counts. */
    public Json finish(LogReader reader, PrintWriter err) {
        finish();
        if (reader.dropped() > 0) {
            Errors.warn(
                    err,
                    "the nodes dropped up to " + Units.count(reader.dropped())
                            + " of this run's messages to keep its log small; `idem reference` prints them all");
        }
        if (reader.silentNodes() > 0) {
            Errors.warn(err, reader.silentNodes() + " of the nodes did not answer, so lines may be missing");
        }
        return new Json()
                .put("lines", printed)
                .put("missing", missing)
                .put("dropped", reader.dropped())
                .put("silent_nodes", reader.silentNodes());
    }

    public boolean isEmpty() {
        return printed == 0;
    }

    private void print(LogMessage message, String line) {
        printed++;
        LogMessage.Author author = message.author();
        out.println(
                asJson
                        ? new Json()
                                .put("time_ms", timeMs)
                                .put("object", author.object())
                                .put(
                                        author.isTask() ? "task" : "request",
                                        author.isTask() ? author.task() : message.request())
                                .put("label", message.label())
                                .put("text", line)
                        : TIME.format(Instant.ofEpochMilli(timeMs)) + " "
                                + Table.printable(LogLines.format(message, line).replace("\t", "    ")));
    }
}
