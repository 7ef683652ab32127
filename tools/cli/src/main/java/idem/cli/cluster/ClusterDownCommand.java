package idem.cli.cluster;

import idem.cli.command.CommandException;
import idem.cli.command.ExitCode;
import idem.cli.command.Setup;
import idem.cli.command.Subcommand;
import idem.cli.connection.ClusterOption;
import idem.cluster.local.LocalCluster;
import idem.cluster.transport.BadSetupException;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.ConnectivityCheck;
import idem.cluster.transport.TurnedAwayException;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code idem cluster down}. */
@Command(name = "down", description = "Stop a local cluster's nodes. Their data stays, and runs resume at the next up.")
final class ClusterDownCommand extends Subcommand {
    @Mixin
    private ClusterOption cluster = new ClusterOption();

    @Override
    public Integer call() throws InterruptedException {
        long stopped = Setup.attempt(() -> LocalCluster.stopAll(cluster.folder()));
        if (stillAnswers(stopped)) {
            throw CommandException.runFailed("the cluster in " + cluster.folder() + " still answers (nodes stopped: "
                    + stopped + "); nodes that `idem node` started must be stopped by hand");
        }
        stdout().println("the cluster in " + cluster.folder() + " is down (nodes stopped: " + stopped + ")");
        return ExitCode.DONE;
    }

    private boolean stillAnswers(long stopped) throws InterruptedException {
        try {
            ClusterConfig config = cluster.load();
            var _ = ConnectivityCheck.find(config.in(ClusterGeneration.FIRST), config.founders());
            return true;
        } catch (TurnedAwayException | BadSetupException e) {
            throw CommandException.runFailed(
                    "the cluster in " + cluster.folder() + " may still be up (nodes stopped: " + stopped
                            + "), since it could not be asked: " + e.getMessage(),
                    e);
        } catch (IOException _) {
            return false;
        }
    }
}
