package idem.cli.connection;

import idem.cli.command.JsonOption;
import idem.cli.command.Subcommand;
import idem.cluster.client.ClusterClient;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Mixin;

/** A command that talks to a cluster that is up. */
public abstract class ClientCommand extends Subcommand {
    @Mixin
    public ClusterOption cluster = new ClusterOption();

    @Mixin
    public JsonOption json = new JsonOption();

    /** Does the command's work, and returns its exit code. */
    public abstract int call(ClusterClient client) throws IOException, InterruptedException;

    /** Says how long to wait for a leader, or for one to agree. */
    public Duration patience() {
        return ClusterClient.USUAL_PATIENCE;
    }

    public ClusterClient connect() throws IOException, InterruptedException {
        return cluster.connect(patience());
    }

    @Override
    public final Integer call() throws IOException, InterruptedException {
        try (ClusterClient client = connect()) {
            return call(client);
        }
    }
}
