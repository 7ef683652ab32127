package idem.cli;

import idem.cli.manifest.Manifest;
import idem.cli.report.RecoveryReport;
import idem.cli.report.ResultsReport;
import idem.cli.report.StatusReport;
import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.InputHashes;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.RunListing;
import idem.cluster.protocol.RunStatus;
import idem.cluster.recovery.FoundRun;
import idem.engine.ports.BlobRef;
import idem.engine.run.SavedResult;
import idem.engine.run.StoredOutcome;
import idem.verifier.outcome.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code idem results}. */
@Command(name = "results", description = "List the results that a run has saved so far, and fetch them with --out.")
final class ResultsCommand extends Subcommand {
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

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!data.isEmpty()) {
            return readFrom(new DataFolders(data));
        }
        try (ClusterClient client = cluster.connect(ClusterClient.USUAL_PATIENCE)) {
            return fetchFrom(client);
        }
    }

    private int fetchFrom(ClusterClient client) throws IOException {
        RunStatus status = run.find(cluster.checkedStatus(client, run, stderr()));
        List<SavedResult> results = client.results(status.id());
        manifest.prepare(out);
        List<String> missing = out == null ? List.of() : fetch(client, results, out);
        // A recovery gives no holder to a blob that it did not find.
        saveManifest(
                status.identity(),
                status.origin(),
                results,
                status.outcome(),
                blob -> blob.holders().isEmpty() ? Optional.empty() : Optional.of(client.fetch(blob)));
        Map<String, String> remarks = new HashMap<>();
        status.unconfirmed().forEach(name -> remarks.put(name, ResultsReport.UNCONFIRMED));
        missing.forEach(name -> remarks.put(name, ResultsReport.MISSING));
        return print(
                new ResultsReport(status.id(), status.identity(), StatusReport.word(status.phase()), results, remarks),
                "on the cluster's disks; start a node on any other disk that survives, or run the program again");
    }

    private int readFrom(DataFolders folders) throws IOException {
        List<FoundRun> runs = Setup.attempt(() -> folders.runs(stderr()));
        FoundRun found = run.find(runs);
        if (!run.isGiven() && runs.size() > 1) {
            runs.forEach(other -> stderr().println(RecoveryReport.line(other)));
        }
        RunListing listing = found.listing();
        manifest.prepare(out);
        if (out != null) {
            out.prepare();
        }
        Map<String, String> remarks = new HashMap<>();
        listing.unconfirmed().forEach(result -> remarks.put(result.name(), ResultsReport.UNCONFIRMED));
        found.disputed().forEach(result -> remarks.put(result.name(), ResultsReport.DISPUTED));
        for (SavedResult result : listing.results()) {
            Optional<byte[]> content = folders.read(result.blob());
            if (content.isEmpty()) {
                remarks.put(result.name(), ResultsReport.MISSING);
            } else if (out != null) {
                out.write(result.name(), content.get());
            }
        }
        saveManifest(
                listing.identity(),
                Objects.requireNonNullElse(listing.origin(), Origin.UNKNOWN),
                listing.results(),
                listing.wholeStop().map(RunListing.Stop::outcome).orElse(null),
                folders::read);
        var report = new ResultsReport(
                listing.number(),
                listing.identity(),
                RecoveryReport.phase(listing),
                Stream.concat(listing.results().stream(), found.disputed().stream())
                        .toList(),
                remarks);
        return print(report, "in these folders; name more of the cluster's with --data");
    }

    /** Leaves out what was lost with the disks that held it, since that must not keep anyone from the results. */
    private void saveManifest(
            String identity,
            Origin origin,
            List<SavedResult> results,
            @Nullable BlobRef outcome,
            Function<BlobRef, Optional<byte[]>> source) {
        manifest.save(() -> {
            Optional<InputHashes> inputs = source.apply(origin.inputs()).map(InputHashes.CODEC::decode);
            Optional<Outcome> account =
                    Optional.ofNullable(outcome).flatMap(source).map(StoredOutcome::decode);
            if (inputs.isEmpty()) {
                stderr().println("warning: the hashes of the run's input were not found, so the manifest lacks them");
            }
            if (outcome != null && account.isEmpty()) {
                stderr().println("warning: the run's receipt was not found, so the manifest lacks it");
            }
            return Manifest.of(
                    identity,
                    origin,
                    inputs.map(InputHashes::byName).orElseGet(TreeMap::new),
                    results,
                    account.orElse(null));
        });
    }

    private int print(ResultsReport report, String advice) {
        json.print(report.text() + (out == null ? "" : ", now in " + out.folder()), report.json());
        Optional<String> shortfall = report.shortfall(advice);
        shortfall.ifPresent(why -> stderr().println("idem: " + why));
        return shortfall.isPresent() ? ExitCode.RUN_FAILED : ExitCode.DONE;
    }

    /** Returns the names of those that no disk holds. */
    private static List<String> fetch(ClusterClient client, List<SavedResult> results, OutOption out) {
        out.prepare();
        try (Downloads downloads = new Downloads(client)) {
            results.forEach(result -> downloads.start(result, out));
            return downloads.awaitSurvivors();
        }
    }
}
