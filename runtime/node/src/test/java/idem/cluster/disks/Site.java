package idem.cluster.disks;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.node.Node;
import idem.cluster.node.NodeRunner;
import idem.cluster.node.NodeSettings;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.RunStatus;
import idem.cluster.store.Folders;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import idem.engine.run.Phase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.ToIntBiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Real nodes on faulty disks. Like a service manager, it keeps starting a node that should be up and is not. */
final class Site implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofSeconds(60);

    private static final Duration POLL = Duration.ofMillis(50);

    final ClusterConfig config;
    final ClusterClient client;
    final List<FaultyDisk> disks = new ArrayList<>();
    final List<Address> addresses;

    private final Path root = Files.createTempDirectory(Shim.folder(), "site");
    private final AtomicBoolean powered = new AtomicBoolean(true);
    private final Set<Integer> installed = new HashSet<>();
    private final Set<Integer> wanted = new HashSet<>();
    private final Map<Integer, NodeRunner> running = new HashMap<>();
    private final Thread manager;
    private @Nullable ClusterStatus seen;
    private volatile boolean founding = true;
    private volatile boolean closed;

    /** Starts no node yet. There is one more than the founders, to be added later. */
    Site(int founders, ToIntBiFunction<FaultyDisk, Call> errors) throws IOException {
        addresses = FreePorts.onLoopback(founders + 1);
        config = ClusterConfig.onLoopback(addresses.subList(0, founders));
        client = ClusterClient.connect(config, PATIENCE);
        for (Address address : addresses) {
            disks.add(new FaultyDisk(root.resolve("disk-" + address.port()), powered, errors));
        }
        manager = Thread.ofPlatform().daemon().start(this::manage);
    }

    /** As the manual says, the founders are told to found the cluster until it has answered. */
    void found() throws InterruptedException {
        IntStream.range(0, founders()).forEach(this::start);
        awaitSettled();
        founding = false;
    }

    int founders() {
        return config.founders().size();
    }

    Path data(int node) {
        return disks.get(node).root().resolve("data");
    }

    /** Asks the leader, and requires that it has forgotten nothing that an earlier answer showed. */
    ClusterStatus status() {
        ClusterStatus now = client.status();
        if (seen != null) {
            assertThat(now.nodes()).hasSizeGreaterThanOrEqualTo(seen.nodes().size());
            assertThat(now.runs()).hasSizeGreaterThanOrEqualTo(seen.runs().size());
            for (NodeRecord node : seen.nodes()) {
                assertThat(now.nodes().get(node.disk()).changedAt()).isGreaterThanOrEqualTo(node.changedAt());
            }
            for (int i = 0; i < seen.runs().size(); i++) {
                RunStatus run = seen.runs().get(i);
                assertThat(now.runs().get(i).results()).isGreaterThanOrEqualTo(run.results());
                assertThat(now.runs().get(i).phase())
                        .matches(phase -> run.phase() == Phase.RUNNING || phase == run.phase());
            }
        }
        seen = now;
        return now;
    }

    int leader() {
        return addresses.indexOf(status().leader().address());
    }

    /** Returns the number of a node's latest process to have joined. */
    int lifeOf(int node, ClusterStatus status) {
        return status.nodes().stream()
                .filter(disk -> disk.address().equals(addresses.get(node)))
                .mapToInt(NodeRecord::node)
                .max()
                .orElse(-1);
    }

    synchronized void start(int node) {
        wanted.add(node);
        installed.add(node);
    }

    synchronized void stop(int node) throws IOException {
        wanted.remove(node);
        NodeRunner stopped = running.remove(node);
        if (stopped != null) {
            stopped.close();
        }
    }

    /** Takes effect at once, and may be called from within a call to a disk. */
    void cutPower() {
        powered.set(false);
    }

    /** Ends the nodes, whose disks have taken nothing since the cut, and starts every one on what is left. */
    synchronized void restorePower(boolean torn, FaultyDisk.Change meanwhile) throws IOException {
        closeNodes();
        for (FaultyDisk disk : disks) {
            disk.settleAfterPowerCut(torn);
        }
        powered.set(true);
        wanted.addAll(installed);
        meanwhile.make();
    }

    /** Does the same for one disk that was unplugged. A node that had been stopped is started too, to make a majority. */
    synchronized void plugIn(FaultyDisk disk) throws IOException {
        stop(disks.indexOf(disk));
        disk.settleAfterPowerCut(false);
        wanted.addAll(installed);
    }

    void awaitListening() throws InterruptedException {
        while (!areAllRunning()) {
            Thread.sleep(POLL);
        }
    }

    /** Waits until every node that should be up is live, and every one of them has a replica that serves. */
    void awaitSettled() throws InterruptedException {
        await(status -> status.settled()
                && status.live().size() == wantedCount()
                && status.voters().size() == wantedCount());
    }

    void await(Predicate<ClusterStatus> condition) throws InterruptedException {
        long startNs = System.nanoTime();
        for (ClusterStatus status = status(); !condition.test(status); status = status()) {
            if (System.nanoTime() - startNs > PATIENCE.toNanos()) {
                throw new AssertionError("the cluster stayed at " + status);
            }
            Thread.sleep(POLL);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        closed = true;
        manager.interrupt();
        client.close();
        closeNodes();
        for (FaultyDisk disk : disks) {
            disk.close();
        }
        Folders.delete(root);
    }

    private synchronized boolean areAllRunning() {
        return running.keySet().containsAll(wanted);
    }

    private synchronized int wantedCount() {
        return wanted.size();
    }

    private void closeNodes() {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            running.values()
                    .forEach(node -> threads.submit(() -> {
                        node.close();
                        return null;
                    }));
        }
        running.clear();
    }

    private void manage() {
        try {
            while (startMissing()) {
                Thread.sleep(POLL);
            }
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized boolean startMissing() {
        for (int node : wanted) {
            if (!closed && powered.get() && !running.containsKey(node)) {
                launch(node);
            }
        }
        return !closed;
    }

    private void launch(int node) {
        Address address = addresses.get(node);
        try {
            if (founding) {
                Node.format(config, address, data(node));
            }
            running.put(
                    node,
                    NodeRunner.start(
                            new NodeSettings(config, address, address.toString(), data(node), 1, false, false)));
        } catch (IOException e) {
            System.err.println(address + " did not start: " + e);
        }
    }
}
