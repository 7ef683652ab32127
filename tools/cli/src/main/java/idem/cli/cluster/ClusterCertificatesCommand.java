package idem.cli.cluster;

import idem.cli.command.CommandException;
import idem.cli.command.Errors;
import idem.cli.command.ExitCode;
import idem.cli.command.JsonOption;
import idem.cli.command.Setup;
import idem.cli.command.Subcommand;
import idem.cli.connection.ClusterOption;
import idem.cli.report.CertificateList;
import idem.cli.runs.StatusCommand;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.ClusterException;
import idem.cluster.transport.Authority;
import idem.cluster.transport.Principal;
import idem.cluster.transport.Revocations;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code idem cluster certificates}. */
@Command(
        name = "certificates",
        description =
                "List the certificates that were issued from the folder that init wrote, or show any other folder's own.")
final class ClusterCertificatesCommand extends Subcommand {
    @Mixin
    private ClusterOption cluster = new ClusterOption();

    @Mixin
    private JsonOption json = new JsonOption();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Principal own = cluster.principal();
        List<Principal> holders = own.equals(Principal.OWNER)
                ? Setup.attempt(() -> Authority.in(cluster.folder()).issued())
                : List.of(own);
        var list = new CertificateList(holders, revoked());
        json.print(list.text(), list.json());
        return ExitCode.DONE;
    }

    private Set<String> revoked() throws IOException, InterruptedException {
        try (ClusterClient client = cluster.connect(StatusCommand.PATIENCE)) {
            return client.access().revoked();
        } catch (CommandException | ClusterException e) {
            Errors.warn(stderr(), "only the revocations that this folder has heard of are shown: " + e.getMessage());
            return Revocations.notedIn(cluster.folder());
        }
    }
}
