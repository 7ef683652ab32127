package idem.cli.submit;

import idem.cli.archive.ArchiveOption;
import idem.cli.archive.Archiver;
import idem.cli.cluster.LocalOptions;
import idem.cli.cluster.Training;
import idem.cli.command.CommandException;
import idem.cli.command.Errors;
import idem.cli.command.JsonOption;
import idem.cli.command.LastWords;
import idem.cli.command.Setup;
import idem.cli.command.Subcommand;
import idem.cli.connection.SubmissionLog;
import idem.cli.manifest.ManifestOption;
import idem.cli.program.Candidate;
import idem.cli.program.ProgramOptions;
import idem.cli.results.OutOption;
import idem.cli.runs.LogPrinter;
import idem.cluster.client.ClientMemory;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.ClusterException;
import idem.cluster.client.LogReader;
import idem.cluster.ledger.Checks;
import idem.cluster.ledger.RunOptions;
import idem.cluster.local.Lifetime;
import idem.cluster.local.LocalCluster;
import idem.cluster.local.NodeOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code idem run}. */
@Command(
        name = "run",
        description = "Start node processes here, run a program on them, fetch its results, and stop them.")
public final class RunCommand extends Subcommand {
    @Mixin
    private ProgramOptions program = new ProgramOptions();

    @Mixin
    private OutOption out = new OutOption();

    @Mixin
    private ManifestOption manifest = new ManifestOption();

    @Mixin
    private ArchiveOption archive = new ArchiveOption();

    @Mixin
    private LocalOptions local = new LocalOptions();

    @Mixin
    private CheckOptions checking = new CheckOptions();

    @Mixin
    private JsonOption json = new JsonOption();

    @Option(
            names = "--keep",
            paramLabel = "DIR",
            description = "Make this the cluster's folder, and leave the nodes' logs and data in it.")
    private @Nullable Path keep;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Checks checks = checking.checks(false);
        int forTwins = checks.confirm() ? local.nodes() : 0;
        NodeOptions options = local.forEachOf(local.nodes() + forTwins);
        // A program that is refused should not have to wait for a cluster.
        Candidate candidate = Candidate.of(program);
        if (keep != null) {
            program.requireOutsideInput("--keep", keep);
        }
        manifest.prepare(out, program);
        Optional<Archiver> archiver = archive.named();
        if (archiver.isPresent()) {
            archiver.get().addInput(program);
        }
        try (var lastWords = new LastWords(stderr(), "interrupted before the run began");
                LocalCluster cluster = Setup.attempt(() -> start(options, forTwins));
                ClusterClient client = ClusterClient.connect(cluster.config())) {
            cluster.temporaryFolder().ifPresent(own -> own.keptByKilled().forEach(this::warnOfKilledRun));
            if (keep != null) {
                client.rememberIn(
                        ClientMemory.of(cluster.config(), cluster.folder(), why -> Errors.warn(stderr(), why)));
            }
            SubmissionLog submitted = new SubmissionLog(cluster.folder());
            submitted.passOverForgottenNumbers(client, stderr());
            if (checks.confirm()) {
                TwinSubmitter.requireNodes(client.status());
            }
            UUID identity = client.drawIdentity();
            SubmittedRun run = candidate.submitTo(client, identity, RunOptions.NONE.with(checks), stderr(), _ -> {});
            json.nameRun(run.id(), run.identity());
            archiver.ifPresent(run::archiveWith);
            cluster.keepFolder(true);
            lastWords.replace("interrupted; the results in " + out.describe() + " may be incomplete; "
                    + wayBack(cluster.folder()));
            submitted.add(new SubmissionLog.Submission(run.id(), identity.toString()), stderr());
            if (checks.confirm()) {
                TwinSubmitter.submitIfLacking(
                        client, run.id(), program.asArguments("--cluster=" + cluster.folder()), stderr());
            }
            client.waitThroughOutages(why -> warnUnlessDead(cluster, why));
            SubmittedRun.End end;
            try {
                end = run.follow(out, manifest, stderr());
            } catch (IOException | RuntimeException | VirtualMachineError e) {
                throw CommandException.runFailed(Errors.describe(e) + "; " + wayBack(cluster.folder()), e);
            }
            printLog(client, identity);
            cluster.keepFolder(false);
            return run.summary(end).print(stderr(), json, out.describe());
        }
    }

    /** The cluster is about to go, and its log with it. */
    private void printLog(ClusterClient client, UUID identity) {
        LogReader reader = client.logOf(identity.toString(), "");
        var printer = new LogPrinter(stderr(), false);
        try {
            printer.addAll(reader.read(client.status().liveProcesses()));
        } catch (ClusterException | CommandException e) {
            Errors.warn(stderr(), "the run's log can't be had: " + e.getMessage());
        }
        printer.finish();
        if (!printer.isEmpty()) {
            var _ = printer.finish(reader, stderr());
        }
    }

    /** A node that is paused comes back. Nobody would start one of these that has died. */
    private void warnUnlessDead(LocalCluster cluster, String why) {
        long dead = cluster.nodes().stream()
                .filter(node -> node.process().isEmpty())
                .count();
        if (dead > 0) {
            throw CommandException.runFailed(dead + " of the nodes have died, and the run can't go on without them");
        }
        Errors.warn(stderr(), "still waiting: " + why);
    }

    private void warnOfKilledRun(Path folder) {
        Errors.warn(stderr(), "an earlier `idem run` was killed; " + wayBack(folder));
    }

    private static String wayBack(Path folder) {
        return "the run and all that it has saved are kept in " + folder + ": start it with `idem cluster up --cluster "
                + folder + "`, wait until `idem status --cluster " + folder
                + "` shows that the run has ended, fetch its results with `idem results --cluster " + folder
                + " --out DIR`, and then delete it";
    }

    private LocalCluster start(NodeOptions options, int forTwins) throws IOException, InterruptedException {
        Training.beforeStarting(local.nodes());
        return keep == null
                ? LocalCluster.start(local.nodes(), forTwins, options, false)
                : LocalCluster.start(keep, local.forEachOf(local.foundersIn(keep, forTwins)), Lifetime.TIED);
    }
}
