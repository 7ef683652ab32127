package idem.bench;

import idem.bench.faults.Schedule;
import idem.bench.faults.SickNodes;
import idem.bench.history.Promises;
import idem.bench.history.Violation;
import idem.bench.history.Waits;
import idem.bench.jobs.Job;
import idem.bench.jobs.Workload;
import idem.bench.trial.Report;
import idem.bench.trial.Trial;
import idem.cli.cluster.LocalOptions;
import idem.cli.cluster.Training;
import idem.cluster.local.LocalCluster;
import idem.cluster.local.LocalNode;
import idem.cluster.local.NodeOptions;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Faults;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bench/run}. */
@Command(
        name = "bench/run",
        description = "Runs a workload on new node processes, checks every byte, and prints its cost last.",
        subcommands = {
            PlainCommand.class,
            ReferenceCommand.class,
            InputCommand.class,
            CheckCommand.class,
            NeighboursCommand.class,
            FilledCommand.class
        })
public final class Bench implements Callable<Integer> {
    @Option(
            names = "--direct-up-to",
            paramLabel = "N",
            description = "The most nodes that all connect to each other; 0 routes through neighbours at any size.")
    private int directUpTo = ClusterConfig.USUAL_DIRECT_UP_TO;

    @Option(names = "--help", usageHelp = true, scope = ScopeType.INHERIT, description = "Show this help.")
    boolean help;

    @Parameters(arity = "0..1", paramLabel = "WORKLOAD", description = "${COMPLETION-CANDIDATES} (default: small).")
    private Workload workload = Workload.SMALL;

    @Mixin
    private JobOptions input = new JobOptions();

    @Mixin
    private LocalOptions local = new LocalOptions();

    @Mixin
    private FaultOptions faults = new FaultOptions();

    @Option(
            names = "--usual-wait",
            paramLabel = "SECONDS",
            description = "What stalls are measured from (default, for the standard faults: run once without them).")
    private @Nullable Double usualWaitSeconds;

    @Option(names = "--timeline", paramLabel = "FILE", description = "Write the saved results and faults as CSV.")
    private @Nullable Path timeline;

    /**
     * Shows what the nodes stored, restored and borrowed. It is off since asking takes some of their time, which was
     * not measured. Turn it on to explain a figure, as journal/faults-on-real-processes.md does.
     */
    @Option(names = "--counters", description = "Keep asking the nodes for their counters, and print the last.")
    private boolean counters;

    @Option(names = "--patience", paramLabel = "SECONDS", description = "Give up after this long without a result.")
    private long patienceSeconds = 600;

    @Option(names = "--keep", description = "Keep the nodes' logs and data even if all went well.")
    private boolean keep;

    private Bench() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Bench())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        NodeOptions options = faults.allowedIn(local.forEachOf(local.nodes()));
        SickNodes sick = faults.sickAmong(local.nodes(), input.seed());
        Printout.line(
                "%s, seed %d, on %d nodes of %d cores and %d MiB",
                workload, input.seed(), local.nodes(), options.cores(), options.heapMiB());
        Training.beforeStarting(local.nodes());
        Report report;
        try (Workspace workspace = new Workspace()) {
            Job job = input.prepare(workload, workspace.folder());
            if (faults.areStandard() && usualWaitSeconds == null) {
                Report calm = run(workspace, options, job, Schedule.NONE, SickNodes.none());
                if (!keptPromises(calm, job)) {
                    return 1;
                }
                usualWaitSeconds = new Waits(calm.history()).median();
                Printout.line("without faults: %.2f s, usual wait %.3f s", calm.seconds(), usualWaitSeconds);
                Printout.line(
                        "without faults, from the client's launch: %s",
                        new Printout(calm).pace().describe());
            }
            report = run(workspace, options, job, faults.schedule(job, input.seed()), sick);
            describe(report);
            if (!keptPromises(report, job)) {
                return 1;
            }
            if (!keep) {
                workspace.discard();
            }
        }
        Printout.line("every byte is right, and no promise was broken");
        Printout.figures(
                report.seconds(), report.cost().coreSeconds(), report.cost().peakMiB());
        return 0;
    }

    private Report run(Workspace workspace, NodeOptions options, Job job, Schedule schedule, SickNodes sick)
            throws IOException, InterruptedException {
        try (sick;
                LocalCluster cluster = workspace.startCluster(local.nodes(), directUpTo, options, sick)) {
            awaitWarmUp(cluster, options);
            Faults links = Objects.requireNonNullElse(options.faults(), Faults.NONE);
            return new Trial(cluster, links, workspace.folder(), Duration.ofSeconds(patienceSeconds), counters)
                    .run(job, schedule, sick);
        }
    }

    private static void awaitWarmUp(LocalCluster cluster, NodeOptions options) throws InterruptedException {
        if (options.warmUp().isPositive()) {
            long startNs = System.nanoTime();
            while (cluster.nodes().stream().anyMatch(LocalNode::isWarmingUp)) {
                Thread.sleep(100);
            }
            Printout.line("the nodes warmed up for %.1f s", (System.nanoTime() - startNs) / 1e9);
        }
    }

    private void describe(Report report) throws IOException {
        if (timeline != null) {
            Files.writeString(timeline, report.history().timeline());
        }
        Printout printout = new Printout(report);
        printout.faults(usualWaitSeconds);
        if (counters) {
            printout.counters();
        }
        printout.sickness();
        printout.stackWalks();
        printout.details();
    }

    private boolean keptPromises(Report report, Job job) throws IOException {
        List<Violation> violations = Promises.brokenIn(report.history(), input.answer(workload, job));
        violations.forEach(violation -> Printout.line("BROKEN %s", violation));
        return violations.isEmpty();
    }
}
