package idem.cli;

import idem.cli.manifest.Manifest;
import idem.cli.report.Json;
import idem.cli.report.StatusReport;
import idem.cluster.client.ClusterClient;
import idem.cluster.protocol.RunStatus;
import idem.engine.run.SavedResult;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code idem results}. */
@Command(name = "results", description = "List the results that a run has saved so far, and fetch them with --out.")
final class ResultsCommand extends ClientCommand {
    @Mixin
    private RunOption run = new RunOption();

    @ArgGroup(exclusive = false)
    private @Nullable OutOption out;

    @Mixin
    private ManifestOption manifest = new ManifestOption();

    @Override
    int call(ClusterClient client) {
        RunStatus status = run.find(client);
        List<SavedResult> results = client.results(status.id());
        manifest.prepare(out);
        if (out != null) {
            fetch(client, results, out);
        }
        manifest.save(() -> Manifest.of(
                status.origin(),
                client.inputHashes(status),
                results,
                status.outcome() == null ? null : client.outcome(status)));
        String listing = results.stream()
                .map(result -> String.format(
                        Locale.ROOT,
                        "%s %,13d  %s%n",
                        result.blob().sha256(),
                        result.blob().size(),
                        result.name()))
                .collect(Collectors.joining());
        String phase = StatusReport.word(status.phase());
        json.print(
                listing + "run " + status.id() + " (" + phase + ") has saved " + results.size()
                        + (out == null ? "" : ", now in " + out.folder()),
                new Json()
                        .put("run", status.id())
                        .put("phase", phase)
                        .put(
                                "results",
                                results.stream().map(ResultsCommand::describe).toList()));
        return ExitCode.DONE;
    }

    private static void fetch(ClusterClient client, List<SavedResult> results, OutOption out) {
        out.prepare();
        try (Downloads downloads = new Downloads(client)) {
            results.forEach(result -> downloads.start(result, out));
            downloads.awaitAll();
        }
    }

    static Json describe(SavedResult result) {
        return new Json()
                .put("name", result.name())
                .put("bytes", result.blob().size())
                .put("sha256", result.blob().sha256());
    }
}
