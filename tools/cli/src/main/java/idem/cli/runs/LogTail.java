package idem.cli.runs;

import idem.cli.report.Json;
import idem.cluster.client.LogReader;
import idem.cluster.ledger.NodeRecord;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The newest lines of a run's log, as {@code idem logs} prints them. It is thread-safe. */
public final class LogTail {
    private static final int MOST_LINES = 500;

    private final LogReader reader;
    private final StringWriter printed = new StringWriter();
    private final LogPrinter printer = new LogPrinter(new PrintWriter(printed), false);
    private final Deque<String> newest = new ArrayDeque<>();
    private long earlier;

    public LogTail(LogReader reader) {
        this.reader = reader;
    }

    /** Fetches only what is new from the nodes. A line without an end is shown once the run has stopped. */
    public synchronized Json read(List<NodeRecord> nodes, boolean stopped) {
        printer.addAll(reader.read(nodes));
        if (stopped) {
            printer.finish();
        }
        printed.toString().lines().forEach(this::add);
        printed.getBuffer().setLength(0);
        printed.getBuffer().trimToSize();
        return new Json()
                .put("lines", newest)
                .put("earlier", earlier)
                .put("dropped", reader.dropped())
                .put("silent_nodes", reader.silentNodes());
    }

    private void add(String line) {
        newest.addLast(line);
        if (newest.size() > MOST_LINES) {
            newest.removeFirst();
            earlier++;
        }
    }
}
