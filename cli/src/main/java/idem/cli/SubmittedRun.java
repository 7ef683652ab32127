package idem.cli;

import idem.cli.manifest.Manifest;
import idem.cli.report.ProgressBar;
import idem.cluster.client.ClusterClient;
import idem.cluster.protocol.RunStatus;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import idem.verifier.outcome.Outcome;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A run that this process has submitted, and can follow to its end. */
final class SubmittedRun {
    private final ClusterClient client;
    private final long id;
    private final String name;
    private final long startNs;
    private long lastSavedNs;

    SubmittedRun(ClusterClient client, long id, String name, long startNs) {
        this.client = client;
        this.id = id;
        this.name = name;
        this.startNs = startNs;
    }

    long id() {
        return id;
    }

    /** Waits for the end, and fetches each result into {@code out}, if there is one, as soon as it is saved. */
    Summary follow(@Nullable OutOption out, ManifestOption manifest, PrintWriter err) {
        List<SavedResult> saved = new ArrayList<>();
        RunStatus status;
        long endNs;
        try (ProgressBar bar = new ProgressBar(err, startNs);
                Downloads downloads = new Downloads(client)) {
            status = client.await(
                    id,
                    result -> {
                        lastSavedNs = System.nanoTime();
                        saved.add(result);
                        if (out != null) {
                            downloads.start(result, out);
                        }
                    },
                    bar::show);
            endNs = status.results() > 0 ? lastSavedNs : System.nanoTime();
            downloads.awaitAll();
        }
        Outcome outcome = status.phase() == Phase.FINISHED ? client.outcome(status) : null;
        manifest.save(
                () -> Manifest.of(status.identity(), status.origin(), client.inputHashes(status), saved, outcome));
        String kept = status.results() == 0 ? "" : " (" + status.results() + " saved results stand)";
        if (status.phase() == Phase.FAILED) {
            throw CommandException.runFailed("run " + id + " failed: " + status.error() + kept);
        }
        if (outcome == null) {
            throw CommandException.runFailed("run " + id + " was cancelled" + kept);
        }
        return new Summary(name, outcome, status.results(), status.recoveries(), (endNs - startNs) / 1e9);
    }
}
