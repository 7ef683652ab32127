package idem.cli.cluster;

import idem.cli.archive.ArchiveOption;
import idem.cli.command.CommandException;
import idem.cli.command.ExitCode;
import idem.cli.command.Setup;
import idem.cli.command.Subcommand;
import idem.cli.connection.ClusterOption;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code idem cluster init}. */
@Command(
        name = "init",
        description = "Write a new cluster's folder. Whoever can read it can do everything with the cluster.")
final class ClusterInitCommand extends Subcommand {
    @Parameters(
            paramLabel = "HOST:PORT",
            description = "The first nodes. The first five, one on each host, form the control group.")
    private List<String> addresses = new ArrayList<>();

    @Mixin
    private ClusterOption cluster = new ClusterOption();

    @Option(
            names = "--nodes",
            paramLabel = "N",
            description =
                    "Instead of addresses: this many nodes on loopback (default: " + LocalOptions.USUAL_NODES + ").")
    private @Nullable Integer nodes;

    /**
     * Gains encryption, and roles. It is off on loopback, where it costs speed: 1,380 MB/s
     * against 2,460 in packets of 16 KiB. Turn it on if others use the machine. See journal/transport.md.
     */
    @Option(
            names = "--tls",
            description = "Use mutual TLS, and so roles, even on loopback. Elsewhere it is always used.")
    private boolean tls;

    @Option(
            names = "--direct-up-to",
            paramLabel = "N",
            description =
                    "The most nodes that all connect to each other. More than that talk through neighbours (default: "
                            + ClusterConfig.USUAL_DIRECT_UP_TO + ").")
    private int directUpTo = ClusterConfig.USUAL_DIRECT_UP_TO;

    /** Lets a test run the rules for hundreds of nodes on a dozen. Elsewhere it only idles the voters. See journal/one-scale-for-the-cluster.md. */
    @Option(names = "--large-from", hidden = true)
    private @Nullable Integer largeFrom;

    @Option(
            names = "--confirm",
            description = "Make --confirm the default of submissions. Start some nodes with --twin.")
    private boolean confirm;

    @Option(
            names = "--archive",
            paramLabel = "PLACE",
            description =
                    "A folder or s3://BUCKET/PREFIX. Clients archive runs there, and check the cluster's answers against it.")
    private @Nullable String archive;

    @Override
    public Integer call() throws IOException {
        Path folder = cluster.folder();
        ClusterConfig config = Setup.attempt(() -> ClusterConfig.create(folder, founders(), tls, directUpTo));
        if (largeFrom != null) {
            ClusterConfig.countAsLargeFrom(folder, largeFrom);
        }
        if (confirm) {
            ClusterConfig.confirmByDefault(folder);
        }
        if (archive != null) {
            ClusterConfig.archiveIn(folder, ArchiveOption.create(archive));
        }
        stdout().println("wrote " + folder + " (nodes: " + config.founders().size()
                + (config.credentials() == null ? ", loopback only)" : ", mutual TLS)"));
        if (config.founders().stream().allMatch(Address::isLoopback)) {
            stdout().println("start it with: idem cluster up --cluster " + folder);
        } else {
            stdout().println(
                            "keep it safe, give each machine a folder of its own, and start its node within an hour, or after `idem cluster permit`");
            stdout().println("  idem cluster issue --cluster " + folder + " --role node --out nodes NAME...");
            stdout().println("  idem node --cluster nodes/NAME --address HOST:PORT --data DIR --found");
        }
        return ExitCode.DONE;
    }

    private List<Address> founders() throws IOException {
        if (addresses.isEmpty()) {
            return FreePorts.onLoopback(LocalOptions.checkedCount(nodes == null ? LocalOptions.USUAL_NODES : nodes));
        }
        if (nodes != null) {
            throw CommandException.badUsage("give either addresses or --nodes, not both");
        }
        return addresses.stream()
                .flatMap(list -> Stream.of(list.split(",")))
                .map(Address::parse)
                .toList();
    }
}
