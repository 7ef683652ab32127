package idem.cli.submit;

import idem.cli.command.CommandException;
import idem.cluster.ledger.RunOptions;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** {@code [--name NAME] [--key KEY] [--priority N]}. */
public final class BookingOptions {
    /** The control group keeps these for as long as the run. */
    private static final int MOST_CHARS = 200;

    @Option(
            names = "--name",
            paramLabel = "NAME",
            description = "What lists call the run (default: the program's name).")
    private @Nullable String name;

    @Option(
            names = "--key",
            paramLabel = "KEY",
            description = "Start no run if one has this key already, but follow that one. So a retry is safe.")
    private @Nullable String key;

    @Option(
            names = "--priority",
            paramLabel = "N",
            description = "A higher number leaves the queue first, and takes cores and memory from lower ones"
                    + " (default: 0).")
    private int priority;

    RunOptions booking() {
        return new RunOptions(checked("--name", name), checked("--key", key), priority);
    }

    /** An empty key, as from a variable that was not set, would silently protect nothing. */
    public static String checked(String option, @Nullable String text) {
        if (text != null && (text.isBlank() || text.length() > MOST_CHARS)) {
            throw CommandException.badUsage(option + " takes 1 to " + MOST_CHARS + " characters, and was given "
                    + (text.isBlank() ? "none" : text.length()));
        }
        return Objects.requireNonNullElse(text, "");
    }
}
