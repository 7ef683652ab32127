package idem.cli.submit;

import idem.cli.command.CommandException;
import idem.cluster.ledger.Checks;
import picocli.CommandLine.Option;

/** The options that say how a run is guarded against a wrong bit. */
public final class CheckOptions {
    /**
     * Gains the certainty that no one machine or compiler has made a result wrong. It is off since it takes over three times
     * the CPU. Turn it on for results that money moves on. See journal/a-second-opinion.md.
     */
    @Option(
            names = "--confirm",
            description =
                    "Compute everything twice, on other machines and with another compiler, and save only what agrees.")
    private boolean confirm;

    @Option(names = "--no-confirm", description = "Don't, though that is the cluster's default.")
    private boolean withoutConfirming;

    @Option(
            names = "--no-spot-checks",
            description = "Don't replay samples of the run without the optimizing compiler.")
    private boolean withoutSpotChecks;

    /**
     * Gains the means to audit any object alone. It is off since every request is then stored, as results are. Turn it on for a run
     * that somebody must be able to check on one machine. See journal/a-second-opinion.md.
     */
    @Option(
            names = "--audit",
            description =
                    "Keep every object's requests among the results, for `idem verify --sample` and `idem replay`.")
    private boolean audit;

    public Checks checks(boolean confirmsByDefault) {
        if (confirm && withoutConfirming) {
            throw CommandException.badUsage("give either --confirm or --no-confirm, not both");
        }
        Checks chosen = confirm || (confirmsByDefault && !withoutConfirming)
                ? Checks.CONFIRM
                : withoutSpotChecks ? Checks.NONE : Checks.SPOT;
        return chosen.withAudit(audit);
    }
}
