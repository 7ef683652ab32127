package idem.cli.submit;

import idem.cli.command.CommandException;
import idem.cli.connection.RunOption;
import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.Reuse;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** {@code [--remember] [--reuse RUN]}. */
final class ReuseOptions {
    /**
     * Gains the means to reuse the run. It is off until it is shown to cost {@code night} under 3%. Turn it on for a run of which
     * what-ifs will be asked. See journal/remembered-tasks.md.
     */
    @Option(names = "--remember", description = "Keep what its tasks return, for a later run's --reuse.")
    private boolean remember;

    @Option(
            names = "--reuse",
            paramLabel = "RUN",
            description = "Take from a finished run the tasks that no edit has touched. The results are the same.")
    private @Nullable String base;

    boolean isAsked() {
        return base != null;
    }

    /** A base that can't be found costs only time, like any other that can't be used. */
    Reuse asked(ClusterClient client) {
        if (base == null) {
            return Reuse.asking(remember, "");
        }
        RunOption named = RunOption.naming(BookingOptions.checked("--reuse", base));
        try {
            return Reuse.asking(true, named.find(client.status()).identity());
        } catch (CommandException unknown) {
            return Reuse.asking(true, "").declined(String.valueOf(unknown.getMessage()));
        }
    }
}
