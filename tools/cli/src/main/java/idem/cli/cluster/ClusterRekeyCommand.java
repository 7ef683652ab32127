package idem.cli.cluster;

import idem.cli.command.ExitCode;
import idem.cli.command.Setup;
import idem.cli.command.Subcommand;
import idem.cli.connection.ClusterOption;
import idem.cluster.transport.Authority;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code idem cluster rekey}. */
@Command(
        name = "rekey",
        description = {
            "Replace the cluster's own key, in the folder that init wrote. Data folders stay valid.",
            "Every node and client then needs a new certificate."
        })
final class ClusterRekeyCommand extends Subcommand {
    @Mixin
    private ClusterOption cluster = new ClusterOption();

    @Override
    public Integer call() throws IOException {
        Setup.attempt(() -> Authority.in(cluster.folder())).replace();
        stdout().println("wrote a new key to " + cluster.folder()
                + "; a node trusts the old one until you give it a certificate from `idem cluster issue`");
        return ExitCode.DONE;
    }
}
