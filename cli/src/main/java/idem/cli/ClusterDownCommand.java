package idem.cli;

import idem.cluster.local.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code idem cluster down}. */
@Command(name = "down", description = "Stop a local cluster's nodes. Their data stays, and runs resume at the next up.")
final class ClusterDownCommand extends Subcommand {
    @Mixin
    private ClusterOption cluster = new ClusterOption();

    @Override
    public Integer call() {
        long stopped = Setup.attempt(() -> LocalCluster.stopAll(cluster.folder()));
        stdout().println("the cluster in " + cluster.folder() + " is down (nodes stopped: " + stopped + ")");
        return ExitCode.DONE;
    }
}
