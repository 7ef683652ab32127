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
     * Gains the skipping of objects in later runs, which takes a treaty's edit from about 7% of the main job to 1%. It is off since tapes may
     * cost a program without tasks a fifth, and each object needs a fingerprint. Turn it on for a run of which what-ifs will be
     * asked. Tasks are remembered either way. See journal/what-ifs.md.
     */
    @Option(
            names = "--remember",
            description = "Record its objects too, so that a later --reuse can skip them. Tasks are always kept.")
    private boolean remember;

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
            return remember ? Reuse.asking(true, "") : Reuse.TASKS_ONLY;
        }
        RunOption named = RunOption.naming(BookingOptions.checked("--reuse", base));
        Reuse asked;
        try {
            asked = Reuse.asking(true, named.find(client.status()).identity());
        } catch (CommandException unknown) {
            asked = Reuse.asking(true, "").declined(String.valueOf(unknown.getMessage()));
        }
        return remember ? asked : asked.withoutRecord();
    }
}
