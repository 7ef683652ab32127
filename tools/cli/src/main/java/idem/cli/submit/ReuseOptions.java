package idem.cli.submit;

import idem.cli.command.CommandException;
import idem.cli.connection.RunOption;
import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.Reuse;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** {@code [--reuse RUN]}. */
final class ReuseOptions {
    @Option(
            names = "--reuse",
            paramLabel = "RUN",
            description = "Take from a finished run the work that no edit has touched. The results are the same.")
    private @Nullable String base;

    boolean isAsked() {
        return base != null;
    }

    /** A base that can't be found costs only time, like any other that can't be used. */
    Reuse asked(ClusterClient client) {
        if (base == null) {
            return Reuse.asking(true, "");
        }
        RunOption named = RunOption.naming(BookingOptions.checked("--reuse", base));
        try {
            return Reuse.asking(true, named.find(client.status()).identity());
        } catch (CommandException unknown) {
            return Reuse.asking(true, "").declined(String.valueOf(unknown.getMessage()));
        }
    }
}
