package idem.cli.results;

import idem.cli.archive.Archive;
import idem.cli.archive.ArchiveOption;
import idem.cli.archive.ArchivedRun;
import idem.cli.archive.DamagedArchiveException;
import idem.cli.archive.Transfers;
import idem.cli.command.CommandException;
import idem.cli.command.Errors;
import idem.cli.command.ExitCode;
import idem.cli.command.JsonOption;
import idem.cli.command.Setup;
import idem.cli.command.Subcommand;
import idem.cli.connection.ClusterOption;
import idem.cli.connection.RunOption;
import idem.cli.manifest.Manifest;
import idem.cli.manifest.ManifestOption;
import idem.cli.report.Ending;
import idem.cli.report.ProgressLine;
import idem.cli.report.RecoveryReport;
import idem.cli.report.ResultsReport;
import idem.cli.report.StatusReport;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.ClusterException;
import idem.cluster.input.PackReader;
import idem.cluster.ledger.InputHashes;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.StoredBlobs;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.RunStatus;
import idem.cluster.recovery.FoundRun;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import idem.verifier.outcome.Outcome;
import idem.verifier.outcome.Thrown;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code idem results}. */
@Command(name = "results", description = "List the results that a run has saved so far, and fetch them with --out.")
public final class ResultsCommand extends Subcommand {
    @Mixin
    private ClusterOption cluster = new ClusterOption();

    @Mixin
    private JsonOption json = new JsonOption();

    @Mixin
    private RunOption run = new RunOption();

    @ArgGroup(exclusive = false)
    private @Nullable OutOption out;

    @Mixin
    private ManifestOption manifest = new ManifestOption();

    @Option(
            names = "--data",
            paramLabel = "DIR",
            description = "Ask no cluster, but read this data folder of a node; may be repeated. A local cluster's"
                    + " folder stands for all of its nodes'.")
    private List<Path> data = new ArrayList<>();

    @Option(
            names = "--archive",
            paramLabel = "PLACE",
            description = "Ask no cluster, but read this archive: a folder, or s3://BUCKET/PREFIX.")
    private @Nullable String archive;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (archive != null) {
            return readFrom(ArchiveOption.open(archive));
        }
        if (!data.isEmpty()) {
            return readFrom(new DataFolders(data));
        }
        try (ClusterClient client = cluster.connect(ClusterClient.USUAL_PATIENCE)) {
            return fetchFrom(client);
        }
    }

    private int fetchFrom(ClusterClient client) throws IOException {
        ClusterStatus known = cluster.checkedStatus(client, run, stderr());
        RunStatus named = run.find(known);
        Reply.Watched listing = client.listing(named.id());
        RunStatus status = listing.status();
        if (!status.identity().equals(named.identity())) {
            throw CommandException.runFailed("the number " + named.id() + " has just gone to another run; try again");
        }
        json.nameRun(status.id(), status.identity());
        List<SavedResult> results = listing.results();
        if (out != null) {
            out.mayHold(results, () -> client.resultsOf(status));
        }
        manifest.belongTo(status.identity());
        manifest.prepare(out);
        Map<String, String> remarks = new HashMap<>();
        status.unconfirmed().forEach(name -> remarks.put(name, ResultsReport.UNCONFIRMED));
        Reply.Unreachable sought = client.seekCopies(status.id());
        List<String> unreachable = sought.names();
        boolean isUndecided = out == null && !sought.sure();
        if (out == null) {
            unreachable.forEach(name -> remarks.put(name, ResultsReport.UNREACHABLE));
        } else {
            if (!unreachable.isEmpty() && sought.sure()) {
                Errors.warn(
                        stderr(),
                        unreachable.size() + " of the results have no copy on a live node;"
                                + " waiting up to a minute for any that is down");
            }
            remarks.putAll(fetch(client, results, out));
        }
        saveManifest(
                status.identity(),
                status.origin(),
                results,
                Manifest.checksOf(
                        status.origin(), status.error(), status.unconfirmed().isEmpty()),
                status.outcome(),
                client::fetchUnlessGone);
        int exitCode = print(
                new ResultsReport(
                        status.id(),
                        status.identity(),
                        StatusReport.word(status.verdict()),
                        status.error(),
                        results,
                        remarks),
                isUndecided ? Optional.empty() : outcomeIfAtHand(client, status),
                isUndecided,
                "on the cluster's disks; start a node on any other disk that survives, or run the program again");
        if (out != null && status.phase() == Phase.RUNNING) {
            Errors.warn(
                    stderr(),
                    "run " + status.id()
                            + " is not over, so more results may come; fetch them with the same command, or with `idem wait`");
        }
        Optional<String> doubt = known.doubtAboutResults(named);
        if (exitCode == ExitCode.DONE && doubt.isPresent()) {
            Errors.say(stderr(), doubt.get());
            return ExitCode.RUN_FAILED;
        }
        return exitCode;
    }

    private int readFrom(Archive source) throws IOException {
        ArchivedRun found = run.find(source);
        json.nameRun(found.run(), found.identity());
        source.requireConsistent(found);
        Archive.Contents contents = source.contentsOf(found);
        if (out != null) {
            out.mayHold(contents.results());
        }
        manifest.belongTo(found.identity());
        manifest.prepare(out);
        Map<String, String> remarks = new HashMap<>();
        contents.unconfirmed().forEach(name -> remarks.put(name, ResultsReport.UNCONFIRMED));
        if (out != null) {
            OutOption folder = out;
            Transfers.map(contents.results().stream().filter(result -> !folder.has(result.name())), result -> {
                        try {
                            ChunkCopier.copy(result, source.chunksOf(found, result), folder);
                            return Map.<String, String>of();
                        } catch (DamagedArchiveException e) {
                            Errors.warn(stderr(), String.valueOf(e.getMessage()));
                            return Map.of(result.name(), ResultsReport.MISSING);
                        }
                    })
                    .forEach(remarks::putAll);
            out.finish();
        }
        String recorded = source.manifestOf(found);
        manifest.saveText(() -> recorded);
        return print(
                new ResultsReport(
                        found.run(), found.identity(), found.phase(), found.error(), contents.results(), remarks),
                Optional.empty(),
                false,
                "in the archive; restore them from another copy, or run the program again");
    }

    private int readFrom(DataFolders folders) throws IOException {
        List<FoundRun> runs = Setup.attempt(() -> folders.runs(stderr()));
        FoundRun found = folders.verified(run.find(runs));
        if (!run.isGiven() && runs.size() > 1) {
            runs.forEach(other -> stderr().println(RecoveryReport.line(other)));
        }
        RunListing listing = found.listing();
        if (out != null) {
            out.mayHold(listing.results());
        }
        manifest.belongTo(listing.identity());
        manifest.prepare(out);
        Map<String, String> remarks = new HashMap<>();
        listing.unconfirmed().forEach(result -> remarks.put(result.name(), ResultsReport.UNCONFIRMED));
        found.disputed().forEach(result -> remarks.put(result.name(), ResultsReport.DISPUTED));
        var packs = new PackReader(folders::readFound);
        for (SavedResult result : listing.results()) {
            if (result.isMissing()) {
                remarks.put(result.name(), ResultsReport.MISSING);
            } else if (out != null && !out.has(result.name())) {
                ChunkCopier.copy(result, packs::read, out);
            }
        }
        if (out != null) {
            out.finish();
        }
        Origin origin = Objects.requireNonNullElse(listing.origin(), Origin.UNKNOWN);
        saveManifest(
                listing.identity(),
                origin,
                listing.results(),
                Manifest.checksOf(
                        origin,
                        errorOf(listing, Optional.empty()),
                        listing.unconfirmed().isEmpty()),
                listing.wholeStop().map(RunListing.Stop::outcome).orElse(null),
                folders::read);
        Optional<Outcome> outcome = listing.wholeStop()
                .map(RunListing.Stop::outcome)
                .flatMap(folders::read)
                .map(StoredBlobs::outcome);
        String error = errorOf(listing, outcome);
        var report = new ResultsReport(
                listing.number(),
                listing.identity(),
                error.isEmpty() ? RecoveryReport.phase(listing) : StatusReport.word(Phase.FAILED),
                error,
                Stream.concat(listing.results().stream(), found.disputed().stream())
                        .toList(),
                remarks);
        return print(report, outcome, false, "in these folders; name more of the cluster's with --data");
    }

    /** The disks that hold it may be lost or down, which must not keep anyone from the results. */
    private Optional<Outcome> outcomeIfAtHand(ClusterClient client, RunStatus status) {
        try {
            return Optional.ofNullable(status.outcome())
                    .filter(client::hasLiveHolder)
                    .flatMap(client::fetchUnlessGone)
                    .map(StoredBlobs::outcome);
        } catch (ClusterException e) {
            Errors.warn(stderr(), "the receipt of run " + status.id() + " can't be had: " + e.getMessage());
            return Optional.empty();
        }
    }

    /** Older folders have a finished run's troubles only in its outcome. */
    private static String errorOf(RunListing listing, Optional<Outcome> outcome) {
        return listing.wholeStop()
                .flatMap(stop -> stop.why().isEmpty()
                        ? outcome.filter(ended -> !ended.succeeded())
                                .map(ended -> ended.report().getFirst())
                        : Optional.of(stop.why()))
                .orElse("");
    }

    /** Leaves out what was lost with the disks that held it, since that must not keep anyone from the results. */
    private void saveManifest(
            String identity,
            Origin origin,
            List<SavedResult> results,
            List<String> checks,
            @Nullable BlobRef outcome,
            Function<BlobRef, Optional<byte[]>> source) {
        manifest.save(() -> {
            Optional<InputHashes> inputs = source.apply(origin.inputs()).map(StoredBlobs::inputHashes);
            Optional<Outcome> account =
                    Optional.ofNullable(outcome).flatMap(source).map(StoredBlobs::outcome);
            if (inputs.isEmpty()) {
                stderr().println("warning: the hashes of the run's input were not found, so the manifest lacks them");
            }
            if (outcome != null && account.isEmpty()) {
                stderr().println("warning: the run's receipt was not found, so the manifest lacks it");
            }
            return Manifest.of(
                    identity, origin, inputs.orElse(InputHashes.NONE), results, checks, account.orElse(null));
        });
    }

    private int print(ResultsReport report, Optional<Outcome> outcome, boolean isUndecided, String advice) {
        Optional<Thrown> thrown = outcome.map(Outcome::thrown);
        thrown.flatMap(Thrown::describe).ifPresent(warning -> Errors.warn(stderr(), warning));
        json.print(
                report.text() + (out == null ? "" : ", now in " + out.describe()),
                thrown.map(known -> Ending.withThrown(report.json(), known)).orElseGet(report::json));
        // A listing only reports, as status does. Whoever takes the results will go on to use them.
        Optional<String> shortfall =
                report.shortfall(isUndecided, advice).or(() -> out == null ? Optional.empty() : report.failure());
        shortfall.ifPresent(why -> Errors.say(stderr(), why));
        return shortfall.isPresent() ? ExitCode.RUN_FAILED : ExitCode.DONE;
    }

    /** Returns a remark for each that could not be had, by its name. */
    private Map<String, String> fetch(ClusterClient client, List<SavedResult> results, OutOption out)
            throws IOException {
        try (Downloads downloads = new Downloads(client);
                var _ = new ProgressLine(stderr(), () -> "results fetched: " + out.count() + " of " + results.size())) {
            results.forEach(result -> downloads.start(result, out));
            Map<String, String> remarks = downloads.awaitSurvivors();
            out.finish();
            return remarks;
        }
    }
}
