package idem.cli;

import idem.cluster.client.ClusterClient;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Mixin;

/** A command that talks to a cluster that is up. */
abstract class ClientCommand extends Subcommand {
    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Mixin
    JsonOption json = new JsonOption();

    /** Does the command's work, and returns its exit code. */
    abstract int call(ClusterClient client) throws IOException, InterruptedException;

    /** Says how long to wait for a leader, or for one to agree. */
    Duration patience() {
        return ClusterClient.USUAL_PATIENCE;
    }

    ClusterClient connect() throws IOException, InterruptedException {
        return cluster.connect(patience());
    }

    @Override
    public final Integer call() throws IOException, InterruptedException {
        try (ClusterClient client = connect()) {
            return call(client);
        }
    }
}
