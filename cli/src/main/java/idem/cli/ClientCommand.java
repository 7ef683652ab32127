package idem.cli;

import idem.cluster.client.ClusterClient;
import java.io.IOException;
import picocli.CommandLine.Mixin;

/** A command that talks to a cluster that is up. */
abstract class ClientCommand extends Subcommand {
    @Mixin
    private ClusterOption cluster = new ClusterOption();

    @Mixin
    JsonOption json = new JsonOption();

    /** Does the command's work, and returns its exit code. */
    abstract int call(ClusterClient client) throws IOException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        try (ClusterClient client = cluster.connect()) {
            return call(client);
        }
    }
}
