package idem.cli;

import java.io.PrintWriter;

/** A line that is printed only if Ctrl-C, or another signal, ends the process before this is closed. */
final class LastWords implements AutoCloseable {
    private final Thread hook;

    LastWords(PrintWriter err, String line) {
        hook = new Thread(() -> {
            // The terminal's "^C" and the progress bar are on the current line.
            err.println();
            err.println("idem: " + line);
            err.flush();
        });
        Runtime.getRuntime().addShutdownHook(hook);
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
