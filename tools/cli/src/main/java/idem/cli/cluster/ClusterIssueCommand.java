package idem.cli.cluster;

import idem.cli.command.CommandException;
import idem.cli.command.ExitCode;
import idem.cli.command.JsonOption;
import idem.cli.command.Setup;
import idem.cli.command.Subcommand;
import idem.cli.connection.ClusterOption;
import idem.cli.report.CertificateList;
import idem.cli.runs.StatusCommand;
import idem.cluster.bucket.AllowedPlaces;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.ClusterException;
import idem.cluster.client.KnownNodes;
import idem.cluster.transport.Address;
import idem.cluster.transport.Authority;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Principal;
import idem.cluster.transport.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code idem cluster issue}. */
@Command(
        name = "issue",
        description = {
            "Write a cluster folder, with a certificate of its own, for each of some nodes or people.",
            "It needs the folder that init wrote. The cluster need not be up."
        })
final class ClusterIssueCommand extends Subcommand {
    private static final int MOST_DAYS = 3_650;

    @Mixin
    private ClusterOption cluster = new ClusterOption();

    @Mixin
    private JsonOption json = new JsonOption();

    @Parameters(
            arity = "1..*",
            paramLabel = "NAME",
            description = "Who each is. A submitter's runs belong to its name.")
    private List<String> names = new ArrayList<>();

    @Option(
            names = "--role",
            required = true,
            paramLabel = "ROLE",
            description = "node (for a server), worker, operator, submitter or reader.")
    private String roleName = "";

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "Each folder is written as DIR/NAME.")
    private Path out = Path.of("");

    @Option(names = "--days", paramLabel = "N", description = "How long until they expire (default: ${DEFAULT-VALUE}).")
    private int days = 365;

    @Option(
            names = "--input-places",
            paramLabel = "PLACE",
            split = ",",
            description =
                    "The folders, as s3://BUCKET/PREFIX, that nodes will read for a submitter or an operator (default: none).")
    private List<String> places = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Role role = Role.named(roleName)
                .orElseThrow(() -> CommandException.badUsage(
                        "--role must be node, worker, operator, submitter or reader, not '" + roleName + "'"));
        if (days < 1 || days > MOST_DAYS) {
            throw CommandException.badUsage("--days must be from 1 to " + MOST_DAYS + ", not " + days);
        }
        if (Set.copyOf(names).size() < names.size()) {
            throw CommandException.badUsage("a name is given twice; give each once");
        }
        if (!places.isEmpty() && role != Role.SUBMITTER && role != Role.OPERATOR) {
            throw CommandException.badUsage("--input-places is only for the roles submitter and operator");
        }
        places.replaceAll(place -> AllowedPlaces.normalized(place)
                .orElseThrow(() -> CommandException.badUsage("--input-places has '" + place
                        + "'; write s3://BUCKET/PREFIX, with commas between the places")));
        List<Principal> issued = Setup.attempt(() -> issue(role));
        var list = new CertificateList(issued, Set.of());
        json.print(list.text(), list.json());
        log(issued);
        passOnKnownNodes();
        return ExitCode.DONE;
    }

    /** All are checked first, so that one mistake writes nothing. */
    private List<Principal> issue(Role role) throws IOException {
        Authority authority = Authority.in(cluster.folder());
        for (String name : names) {
            authority.checkIssuable(name, out.resolve(name));
        }
        List<Principal> issued = new ArrayList<>();
        for (String name : names) {
            issued.add(authority.issue(name, role, places, Duration.ofDays(days), out.resolve(name)));
        }
        return issued;
    }

    /** The founders may all have gone. */
    private void passOnKnownNodes() throws IOException {
        ClusterConfig config = cluster.load();
        List<Address> known = KnownNodes.forCommand(cluster.folder(), config).all();
        names.forEach(name -> new KnownNodes(out.resolve(name), config).add(known));
    }

    private void log(List<Principal> issued) throws IOException, InterruptedException {
        try (ClusterClient client = cluster.connect(StatusCommand.PATIENCE)) {
            issued.forEach(client.access()::noteIssued);
        } catch (CommandException | ClusterException _) {
            stderr().println(
                            "the cluster does not answer, so `idem changes` won't list this; `idem cluster certificates` does");
        }
    }
}
