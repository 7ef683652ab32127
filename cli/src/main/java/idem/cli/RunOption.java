package idem.cli;

import idem.cluster.client.ClusterClient;
import idem.cluster.protocol.RunStatus;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Parameters;

/** {@code [RUN]}, the number that {@code submit} printed. */
final class RunOption {
    @Parameters(
            index = "0",
            arity = "0..1",
            paramLabel = "RUN",
            description = "A run's number (default: the latest; for status, all).")
    private @Nullable Long id;

    boolean isGiven() {
        return id != null;
    }

    RunStatus find(ClusterClient client) {
        return client.status().runs().stream()
                .filter(run -> id == null || run.id() == id)
                .max(Comparator.comparingLong(RunStatus::id))
                .orElseThrow(() -> CommandException.badUsage(
                        id == null
                                ? "this cluster has no runs yet; start one with `idem submit`"
                                : "this cluster has no run " + id + "; `idem status` lists those that it has"));
    }
}
