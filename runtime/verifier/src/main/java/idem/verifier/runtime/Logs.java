package idem.verifier.runtime;

import idem.api.spi.Activity;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the JDK's other ways to print, and hands all that a program logs to whatever is running it. A message is always
 * put into words, since {@code toString} may change state, and nothing comes back, so no result depends on what is kept.
 */
public final class Logs {
    static final String STDERR = "stderr";

    private Logs() {}

    public static System.Logger getLogger(String name) {
        return new SystemLogger(Objects.requireNonNull(name));
    }

    public static void print(@Nullable Object value) {
        Console.OUT.print(value);
    }

    public static void println(@Nullable Object value) {
        Console.OUT.println(value);
    }

    public static void println() {
        Console.OUT.println();
    }

    @SuppressWarnings("CatchAndPrintStackTrace")
    public static void printStackTrace(Throwable thrown) {
        if (thrown instanceof Identified) {
            thrown.printStackTrace();
        } else {
            inheritedPrintStackTrace(Objects.requireNonNull(thrown));
        }
    }

    public static void inheritedPrintStackTrace(Throwable thrown) {
        write(STDERR, "", thrown);
    }

    /** Static initializers have no activity. They run again in every process, so what they print is dropped. */
    static void write(String label, String text, @Nullable Throwable thrown) {
        Activity activity = Activity.currentOrNull();
        if (activity != null) {
            activity.log(label, text, thrown);
        }
    }
}
