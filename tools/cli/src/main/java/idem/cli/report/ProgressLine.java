package idem.cli.report;

import java.io.Console;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Says how long some work has taken and how far it has got, until it is closed. On a terminal that is one line, which is
 * redrawn. A log gets a line now and then. Short work shows nothing.
 */
public final class ProgressLine implements AutoCloseable {
    private static final Duration REDRAW_GAP = Duration.ofMillis(500);
    private static final int REDRAWS_PER_LOGGED_LINE = 60;
    private static final String ERASE_LINE = "\r\033[K";

    private final PrintWriter err;
    private final Supplier<String> news;
    private final long startNs = System.nanoTime();
    private final CountDownLatch closed = new CountDownLatch(1);
    private boolean drawn;

    /** Begins to show {@code news}, which is asked on another thread. */
    public ProgressLine(PrintWriter err, Supplier<String> news) {
        this(err, news, REDRAW_GAP, ProgressLine::hasTerminal);
    }

    ProgressLine(PrintWriter err, Supplier<String> news, Duration gap, BooleanSupplier onTerminal) {
        this.err = err;
        this.news = news;
        // The reference's objects may take every virtual thread's carrier.
        Thread.ofPlatform().name("progress").daemon().start(() -> showUntilClosed(gap, onTerminal));
    }

    @Override
    public synchronized void close() {
        closed.countDown();
        if (drawn) {
            err.print(ERASE_LINE);
            err.flush();
        }
    }

    private void showUntilClosed(Duration gap, BooleanSupplier onTerminal) {
        try {
            for (long step = 1; !closed.await(gap.toNanos(), TimeUnit.NANOSECONDS); step++) {
                if (onTerminal.getAsBoolean()) {
                    show(true);
                } else if (step % REDRAWS_PER_LOGGED_LINE == 0) {
                    show(false);
                }
            }
        } catch (InterruptedException | OutOfMemoryError _) {
            // The work itself reports a full heap.
        }
    }

    private synchronized void show(boolean inPlace) {
        if (closed.getCount() > 0) {
            String line =
                    TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs) + " s: " + Table.printable(news.get());
            err.print(inPlace ? ERASE_LINE + line + "\r" : line + System.lineSeparator());
            err.flush();
            drawn = inPlace;
        }
    }

    @SuppressWarnings("SystemConsoleNull") // It is null again, without a terminal, since JDK 25.
    private static boolean hasTerminal() {
        Console console = System.console();
        return console != null && console.isTerminal();
    }
}
