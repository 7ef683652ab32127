package idem.cli.report;

import idem.cluster.protocol.RunStatus;
import idem.engine.run.Phase;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/**
 * One line that is redrawn while a run goes on, and only on a terminal. Nobody knows how much a program has left to do,
 * so the bar sweeps, and it moves only when requests are being served.
 */
public final class ProgressBar implements AutoCloseable {
    private static final int WIDTH = 12;
    private static final int SLIDER = 3;
    private static final long REDRAW_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final String ERASE_LINE = "\r\033[K";

    private final PrintWriter err;
    private final long startNs;

    @SuppressWarnings("SystemConsoleNull") // It is null again, without a terminal, since JDK 25.
    private final boolean onTerminal =
            System.console() != null && System.console().isTerminal();

    private long drawnNs;
    private long requests;
    private int step;

    public ProgressBar(PrintWriter err, long startNs) {
        this.err = err;
        this.startNs = startNs;
        this.drawnNs = startNs;
    }

    public void show(RunStatus status) {
        long nowNs = System.nanoTime();
        if (nowNs - drawnNs < REDRAW_NS || status.phase() != Phase.RUNNING) {
            return;
        }
        drawnNs = nowNs;
        step += status.progress().requests() == requests ? 0 : 1;
        requests = status.progress().requests();
        int room = WIDTH - SLIDER;
        int left = room - Math.abs(step % (2 * room) - room);
        draw(String.format(
                Locale.ROOT,
                "[%s] %.0f s, %,d requests, %,d saved, %d recoveries",
                " ".repeat(left) + "=".repeat(SLIDER) + " ".repeat(room - left),
                (nowNs - startNs) / 1e9,
                requests,
                status.results(),
                status.recoveries()));
    }

    @Override
    public void close() {
        draw("");
    }

    private void draw(String line) {
        if (onTerminal) {
            err.print(ERASE_LINE + line);
            err.flush();
        }
    }
}
