package idem.cli;

import idem.cluster.client.ClusterClient;
import idem.cluster.protocol.RunStatus;
import java.io.PrintWriter;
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
    Summary follow(@Nullable OutOption out, PrintWriter err) {
        RunStatus status;
        long endNs;
        try (ProgressBar bar = new ProgressBar(err, startNs);
                Downloads downloads = new Downloads(client)) {
            status = client.await(
                    id,
                    result -> {
                        lastSavedNs = System.nanoTime();
                        if (out != null) {
                            downloads.start(result, out);
                        }
                    },
                    bar::show);
            endNs = status.results() > 0 ? lastSavedNs : System.nanoTime();
            downloads.awaitAll();
        }
        String kept = status.results() == 0 ? "" : " (" + status.results() + " saved results stand)";
        return switch (status.phase()) {
            case FINISHED, RUNNING ->
                new Summary(
                        name, client.outcome(status), status.results(), status.recoveries(), (endNs - startNs) / 1e9);
            case FAILED -> throw CommandException.runFailed("run " + id + " failed: " + status.error() + kept);
            case CANCELLED -> throw CommandException.runFailed("run " + id + " was cancelled" + kept);
        };
    }
}
