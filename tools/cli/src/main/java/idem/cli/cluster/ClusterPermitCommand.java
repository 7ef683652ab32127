package idem.cli.cluster;

import idem.cli.command.CommandException;
import idem.cli.command.ExitCode;
import idem.cli.command.Setup;
import idem.cli.command.Subcommand;
import idem.cli.connection.ClusterOption;
import idem.cluster.node.disk.FoundingNote;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.FoundingPermit;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code idem cluster permit}. */
@Command(
        name = "permit",
        description = {
            "Let `idem node --found` begin a cluster that has never run, for another hour.",
            "Run it on each first node's folder, or copy this folder's cluster.properties to those."
        })
final class ClusterPermitCommand extends Subcommand {
    @Mixin
    private ClusterOption cluster = new ClusterOption();

    @Override
    public Integer call() throws IOException {
        Path folder = cluster.folder();
        ClusterConfig config = cluster.load();
        if (new FoundingNote(folder, config).exists()
                || !config.generation().equals(ClusterGeneration.FIRST)
                || cluster.memory().knowsCluster()) {
            throw CommandException.badUsage("the cluster of " + folder + " has already begun, and must not begin again;"
                    + " if its voters are lost, see `idem cluster recover`, or make another with `idem cluster init`");
        }
        Instant end = Setup.attempt(() -> FoundingPermit.grant(folder));
        stdout().println("nodes that start from " + folder + " with --found may begin the cluster until " + end);
        return ExitCode.DONE;
    }
}
