package idem.cli.program;

import idem.cli.command.CommandException;
import idem.cli.command.ExitCode;
import idem.reference.RunAbortedException;
import idem.testkit.cluster.ClusterSimulation;
import idem.testkit.cluster.FaultReport;
import idem.testkit.cluster.StandardFaults;
import idem.testkit.cluster.TimedRun;
import idem.testkit.simulation.Campaign;
import idem.testkit.simulation.SickMachines;
import idem.testkit.simulation.Simulation;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Verdict;
import java.io.PrintWriter;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code idem simulate}. */
@Command(
        name = "simulate",
        description = "Run a small program in a simulated cluster under seeded faults, and compare with the reference.")
public final class SimulateCommand implements Callable<Integer> {
    private static final int LEAST_FOR_STANDARD_FAULTS = 5;

    private static final int LEAST_RENTED = 7;

    @Spec
    @SuppressWarnings("NullAway.Init") // picocli sets it.
    private CommandSpec command;

    @Mixin
    private ProgramOptions program = new ProgramOptions();

    @Option(names = "--seed", paramLabel = "S", description = "The seed of the first schedule. The default is 1.")
    private long seed = 1;

    @Option(names = "--schedules", paramLabel = "N", description = "How many seeds to try. The default is 1.")
    private int schedules = 1;

    @Option(
            names = "--nodes",
            paramLabel = "N",
            description =
                    "Simulate N whole nodes, with their network, control group and store. With 0, each seed chooses a few.")
    private @Nullable Integer nodes;

    @Option(
            names = "--standard-faults",
            description = "With --nodes, play the main job's faults and print what each costs.")
    private boolean standardFaults;

    @Option(
            names = "--rented",
            description =
                    "Have machines go for good and others come, as in a cloud: workers, whole zones, and with notice.")
    private boolean rented;

    @Option(names = "--upgrade", description = "With --nodes, also restart the nodes one by one on other builds.")
    private boolean upgrade;

    @Option(
            names = "--sick",
            description = "Also make some machines very slow from before they start, and others in turn.")
    private boolean sick;

    @Override
    public Integer call() {
        if (schedules < 1) {
            throw CommandException.badUsage("--schedules must be at least 1");
        }
        if (nodes != null ? nodes < 0 || (standardFaults && nodes < LEAST_FOR_STANDARD_FAULTS) : standardFaults) {
            throw CommandException.badUsage(
                    "--nodes can't be negative, and --standard-faults needs at least " + LEAST_FOR_STANDARD_FAULTS);
        }
        if (rented && (standardFaults || (nodes != null && nodes > 0 && nodes < LEAST_RENTED))) {
            throw CommandException.badUsage(
                    "--rented needs at least " + LEAST_RENTED + " nodes, and excludes --standard-faults");
        }
        if (upgrade && (nodes == null || rented || standardFaults)) {
            throw CommandException.badUsage("--upgrade needs --nodes, and excludes --rented and --standard-faults");
        }
        if (sick && (rented || upgrade || (nodes != null && nodes > 0 && nodes < SickMachines.LEAST_MACHINES))) {
            throw CommandException.badUsage("--sick needs at least " + SickMachines.LEAST_MACHINES
                    + " nodes, and excludes --rented and --upgrade");
        }
        // The simulated nodes' logs would bury the report.
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "error");
        PrintWriter out = command.commandLine().getOut();
        Campaign campaign = Campaign.run(
                simulator(subject(), out), seed, schedules, Runtime.getRuntime().availableProcessors());
        campaign.coverage().counts().forEach((what, count) -> out.printf(Locale.ROOT, "%,10d  %s%n", count, what));
        if (!campaign.failures().isEmpty()) {
            throw CommandException.runFailed(campaign.describeFailure(
                    failed -> "./idem simulate " + program.asTyped() + options() + " --seed " + failed));
        }
        out.printf(Locale.ROOT, "%s kept every promise (schedules: %,d)%n", program.name(), schedules);
        return ExitCode.DONE;
    }

    private LongFunction<Verdict> simulator(Subject subject, PrintWriter out) {
        Integer whole = nodes;
        if (sick) {
            return whole == null
                    ? each -> Simulation.runSick(subject, each)
                    : standardFaults
                            ? each -> timeWithAndWithout(subject, whole, each, out)
                            : each -> ClusterSimulation.runSick(subject, whole, each);
        }
        if (whole == null) {
            return each -> rented ? Simulation.runRented(subject, each) : Simulation.run(subject, each);
        }
        if (rented) {
            return each -> ClusterSimulation.runRented(subject, whole, each);
        }
        if (upgrade) {
            return each -> ClusterSimulation.runUpgraded(subject, whole, each);
        }
        if (!standardFaults) {
            return each -> ClusterSimulation.run(subject, whole, each);
        }
        return each -> {
            FaultReport report = StandardFaults.run(subject, whole, each);
            out.print(report.describe());
            return report.verdict();
        };
    }

    private static Verdict timeWithAndWithout(Subject subject, int nodes, long seed, PrintWriter out) {
        TimedRun calm = TimedRun.of(subject, nodes, seed, Set.of());
        TimedRun struck = TimedRun.of(subject, nodes, seed, EnumSet.allOf(TimedRun.Trouble.class));
        out.printf(
                Locale.ROOT,
                "seed %d, with neither: %s%nwith faults and sick machines, %.2f times as long: %s%n%s%n",
                seed,
                calm.pace().describe(),
                struck.pace().totalS() / calm.pace().totalS(),
                struck.pace().describe(),
                struck.describeMachines());
        return calm.verdict().passed() ? struck.verdict() : calm.verdict();
    }

    private String options() {
        return (nodes == null ? "" : " --nodes " + nodes)
                + (standardFaults ? " --standard-faults" : "")
                + (sick ? " --sick" : "")
                + (rented ? " --rented" : "")
                + (upgrade ? " --upgrade" : "");
    }

    private Subject subject() {
        try {
            return new Subject(program::check);
        } catch (RunAbortedException e) {
            throw CommandException.runFailed(String.valueOf(e.getMessage()));
        }
    }
}
