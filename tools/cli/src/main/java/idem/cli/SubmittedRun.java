package idem.cli;

import idem.cli.manifest.Manifest;
import idem.cli.report.ProgressBar;
import idem.cluster.client.ClusterClient;
import idem.cluster.protocol.RunStatus;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import idem.verifier.outcome.Outcome;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A run that this process has submitted, and can follow to its end. */
final class SubmittedRun {
    private final ClusterClient client;
    private final long id;
    private final String identity;
    private final String name;
    private final Map<String, String> inputHashes;
    private final long startNs;
    private final List<SavedResult> saved = new ArrayList<>();
    private final AtomicBoolean hasWarned = new AtomicBoolean();
    private long endNs;

    /** How a run stopped. It has an outcome only if it went on to its end. */
    record End(RunStatus status, @Nullable Outcome outcome) {}

    SubmittedRun(ClusterClient client, long id, String identity, Candidate candidate, long startNs) {
        this.client = client;
        this.id = id;
        this.identity = identity;
        this.name = candidate.name();
        this.inputHashes = candidate.inputHashes();
        this.startNs = startNs;
    }

    long id() {
        return id;
    }

    /**
     * Waits for the end, and fetches each result into {@code out}, if there is one, as soon as it is saved. When it
     * returns, all the results and the manifest are on this side's disk.
     */
    End follow(@Nullable OutOption out, ManifestOption manifest, PrintWriter err) throws IOException {
        RunStatus status;
        try (ProgressBar bar = new ProgressBar(err, startNs);
                Downloads downloads = new Downloads(client)) {
            status = client.await(
                    id,
                    identity,
                    result -> {
                        endNs = System.nanoTime();
                        saved.add(result);
                        if (out != null) {
                            downloads.start(result, out, failure -> warnOnce(failure, err));
                        }
                    },
                    bar::show);
            endNs = saved.isEmpty() ? System.nanoTime() : endNs;
            if (out != null) {
                tryAgain(downloads, out);
                downloads.awaitAll();
                out.finish();
            }
        }
        Outcome outcome = status.phase() == Phase.FINISHED ? client.outcome(status) : null;
        manifest.save(() -> Manifest.of(identity, status.origin(), inputHashes, saved, outcome));
        return new End(status, outcome);
    }

    /** Sums up a run that went on to its end, and throws for any other. */
    Summary summary(End end) {
        RunStatus status = end.status();
        Outcome outcome = end.outcome();
        String kept = status.results() == 0 ? "" : " (saved results: " + status.results() + ")";
        if (status.phase() == Phase.FAILED) {
            throw CommandException.runFailed("run " + id + " failed: " + status.error() + kept);
        }
        if (outcome == null) {
            throw CommandException.runFailed("run " + id + " was cancelled" + kept);
        }
        return new Summary(name, outcome, status.results(), status.recoveries(), (endNs - startNs) / 1e9);
    }

    private void warnOnce(Throwable failure, PrintWriter err) {
        if (!hasWarned.getAndSet(true)) {
            Errors.warn(err, Errors.describe(failure) + "; it will be tried again when the run ends");
        }
    }

    /** There may be room by now, and a result that a restored cluster has saved again is on other disks. */
    private void tryAgain(Downloads downloads, OutOption out) {
        Set<String> failed = downloads.awaitFailures();
        if (!failed.isEmpty()) {
            client.await(
                    id,
                    identity,
                    result -> {
                        if (failed.contains(result.name())) {
                            downloads.start(result, out);
                        }
                    },
                    _ -> {});
        }
    }
}
