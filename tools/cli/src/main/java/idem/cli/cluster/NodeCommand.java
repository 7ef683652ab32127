package idem.cli.cluster;

import idem.cli.command.CommandException;
import idem.cli.command.Errors;
import idem.cli.command.Setup;
import idem.cli.command.Subcommand;
import idem.cli.connection.ClusterOption;
import idem.cli.dashboard.ProbeServer;
import idem.cluster.local.AttachedWorker;
import idem.cluster.local.ProcessSplit;
import idem.cluster.node.AddressUnavailableException;
import idem.cluster.node.Node;
import idem.cluster.node.NodeRunner;
import idem.cluster.node.NodeSettings;
import idem.cluster.node.TwinJvm;
import idem.cluster.node.memory.SmallHeapMode;
import idem.cluster.transport.Address;
import idem.cluster.transport.BadSetupException;
import idem.cluster.transport.Binding;
import idem.cluster.transport.BootstrapToken;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.ConnectivityCheck;
import idem.cluster.transport.FoundingPermit;
import idem.cluster.transport.Principal;
import idem.cluster.transport.Role;
import idem.cluster.transport.Secrets;
import idem.cluster.transport.TurnedAwayException;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code idem node}. */
@Command(
        name = "node",
        description = {
            "Be one node of a cluster, until stopped. Any address may join a cluster that is up.",
            "The heap is 70%% of the memory, unless IDEM_JAVA_OPTS has an -Xmx."
        })
public final class NodeCommand extends Subcommand {
    static final String DATA = "--data";

    @Mixin
    private ClusterOption cluster = new ClusterOption();

    @Option(
            names = "--address",
            required = true,
            paramLabel = "HOST:PORT",
            description = "Where the others reach it. It listens there too, unless --bind is given.")
    private String address = "";

    @Option(
            names = "--bind",
            paramLabel = "HOST[:PORT]",
            description = "Where to listen, such as 0.0.0.0, if the address is not one of this machine's own.")
    private @Nullable String bind;

    @Option(
            names = "--http",
            paramLabel = "HOST:PORT",
            description = "Serve /healthz, /readyz and /metrics there, to anyone who can reach it.")
    private @Nullable String http;

    @Option(names = DATA, required = true, paramLabel = "DIR", description = "A folder for this node alone.")
    private Path data = Path.of("");

    @Option(
            names = "--machine",
            paramLabel = "NAME",
            description = "Nodes with one name are taken to fail together (default: the address's host).")
    private @Nullable String machine;

    @Option(
            names = "--role",
            paramLabel = "ROLE",
            description =
                    "server, or worker (the default with a worker's certificate). A worker never votes and holds no results, so all may vanish at once.")
    private @Nullable String role;

    @Option(
            names = "--zone",
            paramLabel = "NAME",
            description = "The availability zone or rack. Voters and copies are spread over the zones.")
    private String zone = "";

    @Option(
            names = "--twin",
            description =
                    "Run only the twins that confirm runs, without the optimizing compiler. Give it a machine of its own.")
    private boolean twin;

    @Option(
            names = "--grace",
            paramLabel = "SECONDS",
            description = "On SIGTERM, hand the node's work over for up to so long before it stops (default: 25).")
    private int graceS = 25;

    @Option(
            names = "--state",
            paramLabel = "DIR",
            description = "A folder outside --data for the node's notes, if the cluster's folder is read-only.")
    private @Nullable Path state;

    @Option(names = "--cores", paramLabel = "N", description = "Threads for programs (default: every core).")
    private int cores = Runtime.getRuntime().availableProcessors();

    @Mixin
    private ProcessesOption processes = new ProcessesOption();

    @Option(
            names = "--found",
            description =
                    "Begin the cluster, on a node that init named. It counts only within an hour of `cluster init` or `cluster permit`.")
    private boolean found;

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            description =
                    "Once idle, exercise the runtime until it is compiled or a run comes, and for so long at most (default: "
                            + LocalOptions.USUAL_WARM_UP_S + ").")
    private int warmUpS = SmallHeapMode.isCrowded() ? 0 : LocalOptions.USUAL_WARM_UP_S;

    /**
     * Lets a test cut and delay links without root; there is no gain to measure. It is off since any client of the
     * cluster could then do so. Turn it on only for a cluster that is under test. See
     * journal/faults-on-real-processes.md.
     */
    @Option(names = "--allow-faults", description = "Let a test inject faults into this node's links.")
    private boolean allowFaults;

    @Override
    public Integer call() throws IOException {
        ClusterConfig config = cluster.load();
        NodeSettings settings = Setup.attempt(() -> settingsFor(config));
        Duration grace = Duration.ofSeconds(graceS);
        try (NodeRunner node = Setup.attempt(() -> start(settings));
                ProbeServer _ = serveProbes(node);
                AttachedWorker worker = AttachedWorker.start(settings, Duration.ofSeconds(warmUpS), grace)) {
            node.leaveOnSignal(grace, worker::leave);
            stderr().println("listening on " + address);
            var _ = node.warmUp(Duration.ofSeconds(warmUpS));
            Thread.startVirtualThread(() -> stopIfTurnedAway(config, node));
            String why = node.refusal().join();
            throw node.hasFailedToRestart() ? CommandException.runFailed(why) : CommandException.badUsage(why);
        }
    }

    /** Is asked before the node's JVM starts. Injected faults would reach only the server. */
    boolean wantsTwoProcesses(boolean suitsMachine) {
        ClusterConfig config = cluster.load();
        return !isWorker()
                && processes.areTwo(() ->
                        suitsMachine && !allowFaults && ProcessSplit.suitsCluster(config, Address.parse(address)));
    }

    /** So is this. */
    boolean isInLargeCluster() {
        return cluster.load().isFoundedLarge();
    }

    private boolean isWorker() {
        Principal own = cluster.principal();
        boolean mustBe = own.role() == Role.WORKER;
        if (role == null) {
            return mustBe;
        }
        if (!List.of("server", "worker").contains(role)) {
            throw CommandException.badUsage("--role must be server or worker, not '" + role + "'");
        }
        if (mustBe && role.equals("server")) {
            throw CommandException.badUsage(
                    own.certificate() + " is a worker's; a server needs one from `idem cluster issue --role node`");
        }
        return role.equals("worker");
    }

    private void checkOptions(boolean worker) {
        if (found && worker) {
            throw CommandException.badUsage("a worker never votes, so it can't found a cluster; leave out --found");
        }
        if (twin && !TwinJvm.isThisOne()) {
            throw CommandException.badUsage("--twin needs a JVM that was started with "
                    + String.join(" ", TwinJvm.OPTIONS) + ", as the launcher's is");
        }
        if (processes.areTwo(() -> false) && !AttachedWorker.isExpected()) {
            throw CommandException.badUsage("--processes 2 is for a server that is started by the launcher, `idem`");
        }
        if (graceS < 0) {
            throw CommandException.badUsage("--grace must be 0 or more seconds, not " + graceS);
        }
        if (state != null
                && state.toAbsolutePath()
                        .normalize()
                        .startsWith(data.toAbsolutePath().normalize())) {
            throw CommandException.badUsage(
                    "--state is inside --data, and a restored backup would take it back too; name a folder beside "
                            + data);
        }
    }

    private NodeSettings settingsFor(ClusterConfig config) {
        boolean worker = isWorker();
        checkOptions(worker);
        Address own = Address.parse(address);
        Binding binding = Binding.of(own, bind, config.founders());
        binding.remark().ifPresent(remark -> Errors.warn(stderr(), remark));
        if (found && !config.founders().contains(own)) {
            throw CommandException.badUsage(
                    own + " is not among the addresses given to `idem cluster init`; leave out --found to join");
        }
        return new NodeSettings(config, own, machine == null ? own.host() : machine, data, cores, allowFaults, true)
                .listeningAt(binding.local())
                .withRole(worker, zone)
                .withState(state)
                .delegating(AttachedWorker.isExpected());
    }

    private NodeRunner start(NodeSettings settings) throws IOException {
        try {
            if (state != null) {
                Secrets.createPrivateFolder(state);
            }
            if (found) {
                foundIfPermitted(settings);
            }
            return NodeRunner.start(settings);
        } catch (AddressUnavailableException e) {
            throw CommandException.runFailed(String.valueOf(e.getMessage()));
        } catch (IOException e) {
            if (isMistake(e)) {
                throw e;
            }
            throw CommandException.runFailed(
                    Errors.describe(e) + "; start the node again once " + data + " has room and its disk is well");
        }
    }

    /** Otherwise the node starts all the same, since it may be replacing a lost disk of a cluster that is up. */
    private void foundIfPermitted(NodeSettings settings) throws IOException {
        if (Node.clusterHasBegun(settings)) {
            Errors.warn(stderr(), "--found is passed over, since this cluster has already begun; leave it out");
            return;
        }
        Optional<String> objection = FoundingPermit.objectionAt(cluster.folder(), Instant.now());
        if (objection.isPresent()) {
            Errors.warn(
                    stderr(),
                    "--found is passed over, since " + objection.get() + "; only if this cluster has never run,"
                            + " renew it with `idem cluster permit`, and start the node again");
            return;
        }
        Node.format(settings);
        BootstrapToken.useUp(cluster.folder());
    }

    private @Nullable ProbeServer serveProbes(NodeRunner node) {
        String wanted = http;
        return wanted == null
                ? null
                : Setup.attempt(() -> {
                    Address at = Address.parse(wanted);
                    return new ProbeServer(new InetSocketAddress(at.host(), at.port()), node);
                });
    }

    /** A supervisor does not start a node again after bad usage, so a disk that is full or failing must not pass for that. */
    private boolean isMistake(IOException failure) {
        return switch (failure) {
            case BadSetupException _, BindException _, AccessDeniedException _ -> true;
            default ->
                Stream.iterate(data.toAbsolutePath(), Objects::nonNull, Path::getParent)
                        .anyMatch(path -> Files.exists(path) && !Files.isDirectory(path));
        };
    }

    /** A node that has belonged to the cluster is set up rightly, whatever now answers at the founders' addresses. */
    private void stopIfTurnedAway(ClusterConfig config, NodeRunner node) {
        List<Address> others = config.founders().stream()
                .filter(founder -> !founder.equals(Address.parse(address)))
                .toList();
        try {
            if (!others.isEmpty()) {
                var _ = ConnectivityCheck.find(config.in(ClusterGeneration.FIRST), others);
            }
        } catch (TurnedAwayException e) {
            if (node.hasEverJoined()) {
                stderr().println(e.getMessage() + "; waiting for the cluster all the same");
            } else {
                node.refusal().complete(e.getMessage());
            }
        } catch (IOException | InterruptedException e) {
            stderr().println("no other node answers yet; waiting for them");
        }
    }
}
