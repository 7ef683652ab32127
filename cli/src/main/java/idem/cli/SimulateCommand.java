package idem.cli;

import idem.reference.RunAbortedException;
import idem.testkit.simulation.Campaign;
import idem.testkit.simulation.Subject;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code idem simulate}. */
@Command(
        name = "simulate",
        description = "Run a small program in a simulated cluster under seeded faults, and compare with the reference.")
final class SimulateCommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init") // picocli sets it.
    private CommandSpec command;

    @Mixin
    private ProgramOptions program = new ProgramOptions();

    @Option(names = "--seed", paramLabel = "S", description = "The seed of the first schedule. The default is 1.")
    private long seed = 1;

    @Option(names = "--schedules", paramLabel = "N", description = "How many seeds to try. The default is 1.")
    private int schedules = 1;

    @Override
    public Integer call() {
        if (schedules < 1) {
            throw CommandException.badUsage("--schedules must be at least 1");
        }
        Campaign campaign =
                Campaign.run(subject(), seed, schedules, Runtime.getRuntime().availableProcessors());
        PrintWriter out = command.commandLine().getOut();
        campaign.coverage().counts().forEach((what, count) -> out.printf(Locale.ROOT, "%,10d  %s%n", count, what));
        if (!campaign.failures().isEmpty()) {
            throw CommandException.runFailed(
                    campaign.describeFailure(failed -> "./idem simulate " + program.asTyped() + " --seed " + failed));
        }
        out.printf(Locale.ROOT, "%s kept every promise (schedules: %,d)%n", program.name(), schedules);
        return ExitCode.DONE;
    }

    private Subject subject() {
        try {
            return new Subject(program::check);
        } catch (RunAbortedException e) {
            throw CommandException.runFailed(String.valueOf(e.getMessage()));
        }
    }
}
