package idem.cli.cluster;

import idem.cli.command.CommandException;
import idem.cli.command.ExitCode;
import idem.cli.command.Setup;
import idem.cli.connection.ClientCommand;
import idem.cli.report.Json;
import idem.cluster.client.ClusterClient;
import idem.cluster.transport.Authority;
import idem.cluster.transport.Principal;
import idem.cluster.transport.Role;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code idem cluster revoke}. */
@Command(
        name = "revoke",
        description = "Refuse some certificates for good, and end their connections. Runs that they submitted go on.")
final class ClusterRevokeCommand extends ClientCommand {
    @Parameters(
            arity = "1..*",
            paramLabel = "CERTIFICATE",
            description = "A serial; or, with the folder that init wrote, a name that has one valid certificate.")
    private List<String> certificates = new ArrayList<>();

    @Override
    public int call(ClusterClient client) {
        var _ = Setup.attempt(cluster.load()::requireCredentials);
        cluster.require(Role.OPERATOR);
        Set<String> revoked = client.access().revoked();
        List<String> serials =
                certificates.stream().map(named -> serialOf(named, revoked)).toList();
        if (serials.contains(cluster.principal().serial())) {
            throw CommandException.badUsage(
                    cluster.principal().certificate() + " is the one in use; revoke it with another folder");
        }
        serials.forEach(client.access()::revoke);
        json.print("revoked " + String.join(", ", serials), new Json().put("revoked", serials));
        return ExitCode.DONE;
    }

    private String serialOf(String named, Set<String> revoked) {
        if (!cluster.principal().equals(Principal.OWNER)) {
            if (!Principal.SERIAL.matcher(named).matches()) {
                throw CommandException.badUsage(
                        "'" + named + "' is no serial, and only the folder that `idem cluster init` wrote knows names;"
                                + " give the 16 hex digits that `idem changes` shows");
            }
            return named;
        }
        List<Principal> matching = Setup.attempt(
                        () -> Authority.in(cluster.folder()).issued())
                .stream()
                .filter(one -> one.serial().equals(named)
                        || (one.name().equals(named)
                                && !revoked.contains(one.serial())
                                && one.expiry().isAfter(Instant.now())))
                .toList();
        if (matching.size() != 1) {
            throw CommandException.badUsage("'" + named + "' names " + (matching.isEmpty() ? "no" : matching.size())
                    + " valid certificates; give a serial that `idem cluster certificates` lists");
        }
        return matching.getFirst().serial();
    }
}
