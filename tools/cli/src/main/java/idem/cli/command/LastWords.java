package idem.cli.command;

import java.io.PrintWriter;

/** A line that is printed only if Ctrl-C, or another signal, ends the process before this is closed. */
public final class LastWords implements AutoCloseable {
    private final Thread hook;
    private volatile String line;

    public LastWords(PrintWriter err, String firstLine) {
        line = firstLine;
        hook = new Thread(() -> {
            // The terminal's "^C" and the progress bar are on the current line.
            err.println();
            err.println("idem: " + line);
            err.flush();
        });
        Runtime.getRuntime().addShutdownHook(hook);
    }

    public void replace(String nextLine) {
        line = nextLine;
    }

    @Override
    public void close() {
        try {
            Runtime.getRuntime().removeShutdownHook(hook);
        } catch (IllegalStateException _) {
            // The signal has come, and the line is being printed.
        }
    }
}
