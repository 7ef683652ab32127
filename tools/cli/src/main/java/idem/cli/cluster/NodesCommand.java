package idem.cli.cluster;

import idem.cli.command.CommandException;
import idem.cli.command.Setup;
import idem.cli.connection.ClientCommand;
import idem.cli.connection.SubmissionLog;
import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.NodeState;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.transport.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that takes nodes out of service. */
abstract class NodesCommand extends ClientCommand {
    @Parameters(arity = "1..*", paramLabel = "HOST:PORT", description = "The nodes, as `idem status` spells them.")
    private List<String> addresses = new ArrayList<>();

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "How long to wait for each node (default: ${DEFAULT-VALUE}). It goes on draining after that.")
    private int timeoutSeconds = 300;

    @Override
    public final Duration patience() {
        return Duration.ofSeconds(timeoutSeconds);
    }

    /** Returns the nodes that were named, having checked all of them, so that one mistake changes nothing. */
    final List<Address> named(ClusterStatus status) {
        List<Address> named = Setup.attempt(
                () -> addresses.stream().map(Address::parse).distinct().toList());
        for (Address address : named) {
            if (status.nodes().stream().map(NodeRecord::address).noneMatch(address::equals)) {
                throw CommandException.badUsage("no node is at " + address + "; `idem status` lists the nodes");
            }
        }
        return named;
    }

    /** Drains them all before any is waited for, so that no shard or copy moves from one of them to another. */
    static void drain(List<Address> leaving, ClusterStatus status, ClusterClient client) {
        if (status.live().stream().allMatch(node -> node.draining() || leaving.contains(node.address()))) {
            throw CommandException.badUsage("that would leave no live node to take over; add one first");
        }
        status.nodes().stream()
                .filter(node -> !node.standing().isRetired() || node.standing() == NodeState.FORGOTTEN)
                .filter(node -> leaving.contains(node.address()))
                .forEach(node -> client.drain(node.address(), true));
    }

    /** Until a restored cluster has been recovered, only its folder knows that a disk which is down may be ahead of it. */
    final void awaitDrained(Address node, ClusterClient client) throws IOException {
        client.awaitDrained(node);
        SubmissionLog submitted = new SubmissionLog(cluster.folder());
        ClusterStatus status = client.status();
        boolean unrecovered = !submitted.forgottenBy(status).isEmpty()
                || !new UnfinishedRecovery(cluster.folder()).nodes().isEmpty();
        if (unrecovered && status.live().stream().map(NodeRecord::address).noneMatch(node::equals)) {
            throw CommandException.runFailed(
                    node + " is down, and its disk may have runs that the cluster has forgotten;"
                            + " start it and run `idem cluster recover`, or give those up with `idem cluster remove --lost`");
        }
    }
}
