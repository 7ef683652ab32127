package idem.cluster.local;

import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which nodes a local cluster's folder stands for: the founders, then those added, less those removed. Both lists only
 * grow, so a node's place among the addresses, which names its folder, never changes.
 */
public final class LocalRoll {
    private static final String ADDED = "added";
    private static final String ADDING = "adding";
    private static final String REMOVED = "removed";
    private static final String TWINS = "twins";

    private LocalRoll() {}

    public static boolean isLocal(ClusterConfig config) {
        return config.founders().stream().allMatch(Address::isLoopback);
    }

    /** Lists the addresses of the nodes that have not been removed. */
    public static List<Address> members(Path folder) throws IOException {
        return nodesIn(folder, ClusterConfig.load(folder)).stream()
                .map(LocalNode::address)
                .toList();
    }

    /** Lists where each node that there has been would keep its data. */
    public static List<Path> dataFolders(Path folder) throws IOException {
        int nodes = ClusterConfig.foundersIn(folder).size()
                + read(folder.resolve(ADDED)).size();
        return IntStream.range(0, nodes)
                .mapToObj(index -> NodeFiles.of(folder, index).data())
                .toList();
    }

    /** Lists one more node, at a free port, until {@link #keepOrDropAdded} decides whether it stays. */
    static Address add(Path folder) throws IOException {
        List<Address> taken = addresses(folder, ClusterConfig.load(folder));
        Address address = FreePorts.onLoopback(1).getFirst();
        while (taken.contains(address)) {
            address = FreePorts.onLoopback(1).getFirst();
        }
        append(folder.resolve(ADDING), address);
        append(folder.resolve(ADDED), address);
        return address;
    }

    /** Clears up after a command that was killed while it added nodes. The caller must hold the {@link FolderLock}. */
    static void keepOrDropAdded(Path folder) throws IOException {
        if (Files.exists(folder.resolve(ADDING))) {
            keepOrDropAdded(folder, nodesIn(folder, ClusterConfig.load(folder)));
        }
    }

    /** Strikes off each new one of the {@code nodes} that is not running, and never opened its port. */
    static void keepOrDropAdded(Path folder, List<LocalNode> nodes) throws IOException {
        List<String> adding = Files.readAllLines(folder.resolve(ADDING));
        for (LocalNode node : nodes) {
            if (adding.contains(node.address().toString()) && node.process().isEmpty() && !node.hasListened()) {
                strikeOff(folder, node.address());
            }
        }
        Files.deleteIfExists(folder.resolve(ADDING));
    }

    /** Stops a node that has left the cluster, for good. Returns false if this folder did not start it. */
    public static boolean remove(Path folder, Address address) throws IOException, InterruptedException {
        ClusterConfig config = ClusterConfig.load(folder);
        for (LocalNode node : isLocal(config) ? nodesIn(folder, config) : List.<LocalNode>of()) {
            if (node.address().equals(address)
                    && (FoundingMark.isMarkedAsFounded(folder) || Files.exists(node.log()))) {
                strikeOff(folder, address);
                node.kill();
                return true;
            }
        }
        return false;
    }

    /** Has these nodes run only twins, whenever they are started. */
    public static void reserveForTwins(Path folder, List<Address> addresses) throws IOException {
        for (Address address : addresses) {
            append(folder.resolve(TWINS), address);
        }
    }

    static boolean isForTwins(Path folder, Address address) throws IOException {
        return read(folder.resolve(TWINS)).contains(address);
    }

    static void strikeOff(Path folder, Address address) throws IOException {
        append(folder.resolve(REMOVED), address);
    }

    static List<Address> addresses(Path folder, ClusterConfig config) throws IOException {
        return Stream.concat(config.founders().stream(), read(folder.resolve(ADDED)).stream())
                .toList();
    }

    static List<LocalNode> nodesIn(Path folder, ClusterConfig config) throws IOException {
        List<Address> addresses = addresses(folder, config);
        List<Address> removed = read(folder.resolve(REMOVED));
        List<LocalNode> nodes = new ArrayList<>();
        for (int index = 0; index < addresses.size(); index++) {
            Address address = addresses.get(index);
            if (!address.isLoopback()) {
                throw new IOException(
                        address + " is not on loopback; start and stop `idem node` on each machine instead");
            }
            if (!removed.contains(address)) {
                nodes.add(new LocalNode(folder, index, address));
            }
        }
        return nodes;
    }

    private static List<Address> read(Path list) throws IOException {
        return Files.exists(list)
                ? Files.readAllLines(list).stream().map(Address::parse).toList()
                : List.of();
    }

    private static void append(Path list, Address address) throws IOException {
        Files.writeString(
                list, address + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND, StandardOpenOption.SYNC);
    }
}
