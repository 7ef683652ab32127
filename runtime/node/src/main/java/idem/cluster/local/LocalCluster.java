package idem.cluster.local;

import idem.cluster.client.AwakeDeadline;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.ClusterException;
import idem.cluster.client.KnownNodes;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.NodeState;
import idem.cluster.node.disk.FolderFormat;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.FaultInjection;
import idem.cluster.transport.Faults;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a cluster, as processes on this machine. It is thread-safe, and its methods block.
 *
 * {@snippet :
 * try (LocalCluster cluster = LocalCluster.start(5, NodeOptions.sharing(5));
 *         ClusterClient client = ClusterClient.connect(cluster.config())) {
 *     cluster.node(2).wipe();
 *     cluster.restart(cluster.node(2));
 * }
 * }
 */
public final class LocalCluster implements AutoCloseable {
    private static final Duration START_TIMEOUT = Duration.ofSeconds(90);

    /** A start is allowed so many times an injected delay on top. */
    private static final int TRIPS_TO_START = 100;

    private static final Duration POLL = Duration.ofMillis(10);
    private static final Duration ELECTION_PATIENCE = Duration.ofSeconds(10);
    private static final int PROBE_TIMEOUT_MS = 1_000;
    private static final int MOST_ASKED = 32;

    /** A thousand JVMs that start at once are all too slow to answer each other. */
    private static final int STARTS_AT_ONCE = Math.max(Runtime.getRuntime().availableProcessors(), 5);

    private final Path folder;
    private final @Nullable TemporaryFolder temporary;
    private final ClusterConfig config;
    private final NodeOptions options;
    private final Lifetime lifetime;
    private final List<LocalNode> nodes = new ArrayList<>();
    private final FoundingMark mark;
    private final Transport transport;
    private final Thread onExit = new Thread(this::stop, "idem-stop-nodes");
    /** The nodes that closing kills: those that this object has started. */
    private final Set<LocalNode> started = new HashSet<>();

    private boolean stopped;
    private @Nullable String awaitedRecovery;

    private LocalCluster(Path folder, @Nullable TemporaryFolder temporary, NodeOptions options, Lifetime lifetime)
            throws IOException {
        this.folder = folder.toAbsolutePath();
        this.temporary = temporary;
        this.config = ClusterConfig.load(folder);
        this.options = options;
        this.lifetime = lifetime;
        nodes.addAll(LocalRoll.nodesIn(this.folder, config));
        mark = new FoundingMark(this.folder, config, nodes());
        transport = Transport.client(config);
        Runtime.getRuntime().addShutdownHook(onExit);
    }

    /** Starts a new cluster in a temporary folder, which closing deletes, and waits until every node has joined. */
    public static LocalCluster start(int nodes, NodeOptions options) throws IOException, InterruptedException {
        return start(nodes, options, false);
    }

    /** Does the same, with TLS if it is asked for. */
    public static LocalCluster start(int nodes, NodeOptions options, boolean tls)
            throws IOException, InterruptedException {
        return start(nodes, 0, options, tls);
    }

    /** Does the same, with further nodes that run only twins. */
    public static LocalCluster start(int nodes, int forTwins, NodeOptions options, boolean tls)
            throws IOException, InterruptedException {
        List<Address> addresses = FreePorts.onLoopback(nodes + forTwins);
        TemporaryFolder temporary = TemporaryFolder.create();
        Path folder = temporary.path();
        ClusterConfig.create(folder, addresses, tls);
        LocalRoll.reserveForTwins(folder, addresses.subList(nodes, addresses.size()));
        return new LocalCluster(folder, temporary, options, Lifetime.TIED).startAll();
    }

    /** Starts those nodes of an existing cluster folder that are not running, and waits until all have joined. */
    public static LocalCluster start(Path folder, NodeOptions options, Lifetime lifetime)
            throws IOException, InterruptedException {
        return start(folder, options, lifetime, _ -> {});
    }

    /** Does the same, but first shows the nodes to a harness whose faults must begin before they start. */
    public static LocalCluster start(
            Path folder, NodeOptions options, Lifetime lifetime, Consumer<List<LocalNode>> beforeStart)
            throws IOException, InterruptedException {
        try (var _ = lockToStart(folder)) {
            var cluster = new LocalCluster(folder, null, options, lifetime);
            beforeStart.accept(cluster.nodes());
            if (cluster.mark.isOnlyACopy()) {
                throw new IOException(cluster.mark.withoutData());
            }
            return cluster.startAll();
        }
    }

    /**
     * Does the same, but if the cluster has been up before, the nodes that can start are kept although others can't.
     *
     * @param onFailure is told why for each of those others, or why the nodes did not all join
     * @throws IOException if not one node is running
     */
    public static LocalCluster resume(Path folder, NodeOptions options, Lifetime lifetime, Consumer<String> onFailure)
            throws IOException, InterruptedException {
        try (var _ = lockToStart(folder)) {
            var cluster = new LocalCluster(folder, null, options, lifetime);
            return FoundingMark.hasBeenUp(folder) || cluster.mark.isOnlyACopy()
                    ? cluster.startAsMany(onFailure)
                    : cluster.startAll();
        }
    }

    /**
     * Starts more nodes of a cluster that is up, for good, and returns them once they have joined. The others are left
     * alone, since they may have been started by hand. If it fails, those that have opened their ports stay members, and are left running.
     */
    public static List<LocalNode> grow(Path folder, int count, NodeOptions options)
            throws IOException, InterruptedException {
        return grow(folder, count, options, false);
    }

    /** Does the same, and can have the new nodes run only twins. */
    public static List<LocalNode> grow(Path folder, int count, NodeOptions options, boolean forTwins)
            throws IOException, InterruptedException {
        try (var _ = FolderLock.take(folder)) {
            LocalRoll.keepOrDropAdded(folder);
            List<Address> addresses = new ArrayList<>();
            while (addresses.size() < count) {
                addresses.add(LocalRoll.add(folder));
            }
            LocalRoll.reserveForTwins(folder, forTwins ? addresses : List.of());
            // The nodes note each other apart from the cluster's folder, where commands would not find them.
            new KnownNodes(folder, ClusterConfig.load(folder)).add(addresses);
            return startAdded(folder, addresses, options);
        }
    }

    private static List<LocalNode> startAdded(Path folder, List<Address> addresses, NodeOptions options)
            throws IOException, InterruptedException {
        try (var cluster = new LocalCluster(folder, null, options, Lifetime.DETACHED)) {
            List<LocalNode> added = addresses.stream().map(cluster::nodeAt).toList();
            List<String> failures = cluster.launchEach(added);
            // One that has opened its port may have a replica and results by now.
            cluster.leaveRunning();
            LocalRoll.keepOrDropAdded(folder, added);
            List<LocalNode> running =
                    added.stream().filter(node -> node.process().isPresent()).toList();

            try {
                if (failures.isEmpty()) {
                    cluster.awaitJoined(added, _ -> true);
                }
            } catch (IOException e) {
                failures.add(String.valueOf(e.getMessage()));
            }
            if (!failures.isEmpty()) {
                throw new IOException(failures.getFirst()
                        + running.stream()
                                .map(node -> "; " + node.address() + " left running")
                                .collect(Collectors.joining()));
            }
            return added;
        }
    }

    /**
     * Starts those nodes of a cluster that are not running, for good, without waiting for a leader. Returns why each node that did not start failed to.
     */
    public static List<String> startSurvivors(Path folder, NodeOptions options)
            throws IOException, InterruptedException {
        try (var _ = lockToStart(folder);
                var cluster = new LocalCluster(folder, null, options, Lifetime.DETACHED)) {
            if (cluster.mark.isOnlyACopy()) {
                return List.of(folder + " is a copy without any founder's data, so no node was started from it");
            }
            List<String> failures = cluster.launchEach();
            cluster.leaveRunning();
            cluster.mark.stampAsOwn();
            return failures;
        }
    }

    /** Kills the nodes that were started from a folder, by any process, and returns how many there were. */
    public static long stopAll(Path folder) throws IOException, InterruptedException {
        ClusterConfig config = ClusterConfig.load(folder);
        try (var _ = FolderLock.take(folder)) {
            List<LocalNode> nodes = LocalRoll.nodesIn(folder, config);
            long running =
                    nodes.stream().filter(node -> node.process().isPresent()).count();
            kill(nodes);
            return running;
        }
    }

    public ClusterConfig config() {
        return config;
    }

    /** Says why the nodes serve nobody, if they have started on data folders that were restored. */
    public Optional<String> awaitedRecovery() {
        return Optional.ofNullable(awaitedRecovery);
    }

    /** Returns the folder that {@code --cluster} takes. */
    public Path folder() {
        return folder;
    }

    public List<LocalNode> nodes() {
        return Collections.unmodifiableList(nodes);
    }

    public LocalNode node(int index) {
        return nodes.get(index);
    }

    public LocalNode nodeAt(Address address) {
        return nodes.stream()
                .filter(node -> node.address().equals(address))
                .findAny()
                .orElseThrow();
    }

    /** Kills a node if it is running, and starts it on whatever is in its folder. Returns once it listens. */
    public void restart(LocalNode node) throws IOException, InterruptedException {
        node.kill();
        launch(node);
        awaitListening(node);
    }

    /** Replaces the faults on a node's links. Like {@link #resetConnections}, it needs {@link NodeOptions#withFaults}. */
    public CompletableFuture<?> inject(LocalNode node, Faults faults) {
        return FaultInjection.set(transport, node.address(), faults);
    }

    public CompletableFuture<?> resetConnections(LocalNode node) {
        return FaultInjection.resetConnections(transport, node.address());
    }

    /** Gives up the nodes that have been started, so that closing spares them. Only detached ones outlive this process. */
    public synchronized void leaveRunning() {
        started.clear();
    }

    /** Returns its folder, if that is a temporary one. */
    public Optional<TemporaryFolder> temporaryFolder() {
        return Optional.ofNullable(temporary);
    }

    /** See {@link TemporaryFolder#keep}. Any other folder always stays. */
    public synchronized void keepFolder(boolean kept) throws IOException {
        if (temporary != null) {
            temporary.keep(kept);
        }
    }

    @Override
    public void close() {
        stop();
        transport.close();
        try {
            Runtime.getRuntime().removeShutdownHook(onExit);
        } catch (IllegalStateException exiting) {
            // The hook has started, and finds nothing left to do.
        }
    }

    private LocalCluster startAll() throws IOException, InterruptedException {
        try {
            // A stop meanwhile would delete a temporary folder that is still being filled.
            synchronized (this) {
                mark.foundOnce();
            }
            launchAll(nodes.stream().filter(node -> node.process().isEmpty()).toList());
            awaitJoined(nodes, ClusterStatus::groupIsWhole);
            if (awaitedRecovery != null) {
                throw new IOException(awaitedRecovery);
            }
            return this;
        } catch (IOException | InterruptedException | RuntimeException e) {
            close();
            throw e;
        }
    }

    private LocalCluster startAsMany(Consumer<String> onFailure) throws IOException, InterruptedException {
        try {
            List<String> failures = mark.isOnlyACopy() ? launchThoseWithData() : launchAndJoin();
            if (!failures.isEmpty()
                    && nodes.stream().allMatch(node -> node.process().isEmpty())) {
                throw new IOException(failures.getFirst());
            }
            failures.forEach(onFailure);
            return this;
        } catch (IOException | InterruptedException | RuntimeException e) {
            close();
            throw e;
        }
    }

    private List<String> launchAndJoin() throws IOException, InterruptedException {
        List<String> failures = launchEach();
        mark.stampAsOwn();
        if (failures.isEmpty()) {
            try {
                awaitJoined(nodes, ClusterStatus::groupIsWhole);
            } catch (IOException e) {
                failures.add(String.valueOf(e.getMessage()));
            }
        }
        return !failures.isEmpty() && strikeOffRemoved() ? launchAndJoin() : failures;
    }

    /** Forgets the nodes that have been turned away since they were removed with a copy of the folder. Says whether there were any. */
    private boolean strikeOffRemoved() throws IOException {
        List<LocalNode> stopped = nodes.stream()
                .filter(node -> node.process().isEmpty() && node.hasListened())
                .toList();
        if (stopped.isEmpty() || nodes.stream().allMatch(node -> node.process().isEmpty())) {
            return false;
        }
        List<LocalNode> removed;
        try (ClusterClient client = ClusterClient.connect(config, ELECTION_PATIENCE)) {
            ClusterStatus status = client.status();
            removed = stopped.stream()
                    .filter(node -> wasRemoved(node.address(), status))
                    .toList();
        } catch (ClusterException noLeader) {
            return false;
        }
        for (LocalNode node : removed) {
            LocalRoll.strikeOff(folder, node.address());
        }
        return nodes.removeAll(removed);
    }

    /** An empty disk may have joined at the address since. */
    private static boolean wasRemoved(Address address, ClusterStatus status) {
        List<NodeState> disks = status.nodes().stream()
                .filter(node -> node.address().equals(address))
                .map(NodeRecord::standing)
                .toList();
        return disks.contains(NodeState.REMOVED) && disks.stream().allMatch(NodeState::isRetired);
    }

    /** A copy may have added nodes of its own. Returns why the others were not started, first. */
    private List<String> launchThoseWithData() throws IOException, InterruptedException {
        List<LocalNode> own = nodes.stream().filter(LocalNode::hasData).toList();
        String taken = config.founders().stream()
                .filter(LocalCluster::answersAt)
                .findFirst()
                .map(address -> " (and its nodes can't listen on " + address + ", which is in use)")
                .orElse("");
        List<String> failures = new ArrayList<>();
        failures.add(
                own.isEmpty()
                        ? mark.withoutData() + taken
                        : folder
                                + " is a copy without any founder's data, so only the nodes that have data there were started");
        failures.addAll(
                launchEach(own.stream().filter(node -> node.process().isEmpty()).toList()));
        return failures;
    }

    private static boolean answersAt(Address address) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(address.host(), address.port()), PROBE_TIMEOUT_MS);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** Starts the nodes that are down, and returns why each that did not start failed to. */
    private List<String> launchEach() throws IOException, InterruptedException {
        return launchEach(
                nodes.stream().filter(node -> node.process().isEmpty()).toList());
    }

    private List<String> launchEach(List<LocalNode> down) throws IOException, InterruptedException {
        List<String> failures = new ArrayList<>();
        for (int first = 0; first < down.size(); first += STARTS_AT_ONCE) {
            List<LocalNode> launched = new ArrayList<>();
            for (LocalNode node : down.subList(first, Math.min(first + STARTS_AT_ONCE, down.size()))) {
                try {
                    launch(node);
                    launched.add(node);
                } catch (IOException e) {
                    failures.add("the node at " + node.address() + " can't be started: " + e);
                }
            }
            for (LocalNode node : launched) {
                try {
                    awaitListening(node);
                } catch (IOException e) {
                    failures.add(String.valueOf(e.getMessage()));
                }
            }
        }
        return failures;
    }

    /** Looks at every data folder first, so that nothing changes in a cluster of another format. */
    private static FolderLock lockToStart(Path folder) throws IOException, InterruptedException {
        for (LocalNode node : LocalRoll.nodesIn(folder, ClusterConfig.load(folder))) {
            if (Files.isReadable(node.data())) {
                FolderFormat.require(node.data());
            }
        }
        FolderLock lock = FolderLock.take(folder);
        try {
            LocalRoll.keepOrDropAdded(folder);
            return lock;
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    private void launchAll(List<LocalNode> down) throws IOException, InterruptedException {

        for (int i = 0; i < down.size() + STARTS_AT_ONCE; i++) {
            if (i >= STARTS_AT_ONCE) {
                awaitListening(down.get(i - STARTS_AT_ONCE));
            }
            if (i < down.size()) {
                launch(down.get(i));
            }
        }
    }

    private synchronized void launch(LocalNode node) throws IOException {
        if (stopped) {
            throw new IOException("the cluster has been stopped");
        }
        started.add(node);
        node.launch(folder, options, lifetime, nodes.size(), temporary != null);
    }

    private void awaitListening(LocalNode node) throws IOException, InterruptedException {
        AwakeDeadline deadline = new AwakeDeadline(startTimeout());
        while (!node.isListening()) {
            pauseUnlessLate(deadline, "the node at " + node.address() + " did not open its port");
        }
        Faults faults = options.faults();
        while (faults != null
                && node.isListening()
                && !inject(node, faults).handle((_, error) -> error == null).join()) {
            pauseUnlessLate(deadline, "the node at " + node.address() + " did not answer");
        }
    }

    private void awaitJoined(List<LocalNode> awaited, Predicate<ClusterStatus> ready)
            throws IOException, InterruptedException {
        AwakeDeadline deadline = new AwakeDeadline(startTimeout());
        // Data folders from before a recovery must come up too, so that they can be recovered again.
        try (ClusterClient client = ClusterClient.connect(config.in(ClusterGeneration.FIRST), Duration.ofSeconds(1))) {
            while (!haveJoined(awaited, ready, client)) {
                pauseUnlessLate(deadline, "the " + awaited.size() + " nodes did not all join");
                // Each answer lists every node.
                Thread.sleep(nodes.size() / 2);
            }
        }
    }

    private boolean haveJoined(List<LocalNode> nodes, Predicate<ClusterStatus> ready, ClusterClient client)
            throws IOException {
        for (LocalNode node : nodes) {
            var _ = node.isListening();
        }
        try {
            ClusterStatus status = client.status();
            Set<Address> live = status.nodes().stream()
                    .filter(status::isWhollyLive)
                    .map(NodeRecord::address)
                    .collect(Collectors.toSet());
            return ready.test(status) && nodes.stream().map(LocalNode::address).allMatch(live::contains);
        } catch (ClusterException noLeaderYet) {
            // Such a group elects nobody, however long the wait.
            awaitedRecovery = new Calls(transport)
                    .findRestore(nodes.stream()
                            .limit(MOST_ASKED)
                            .map(LocalNode::address)
                            .toList())
                    .orElse(null);
            return awaitedRecovery != null;
        }
    }

    private Duration startTimeout() {
        Faults faults = Objects.requireNonNullElse(options.faults(), Faults.NONE);
        return START_TIMEOUT.plus(TRIPS_TO_START * (faults.delayMicros() + faults.jitterMicros()), ChronoUnit.MICROS);
    }

    private void pauseUnlessLate(AwakeDeadline deadline, String what) throws IOException, InterruptedException {
        if (deadline.hasPassed()) {
            throw new IOException(what + " within " + startTimeout().toSeconds()
                    + " s; see the nodes' logs in a cluster folder that you keep, or try fewer nodes;"
                    + " if data folders were lost, see `idem cluster recover`");
        }
        Thread.sleep(POLL);
    }

    private synchronized void stop() {
        stopped = true;
        boolean interrupted = Thread.interrupted();
        try {
            kill(started);
            if (temporary != null) {
                temporary.close();
            }
        } catch (InterruptedException e) {
            interrupted = true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    static void kill(Collection<LocalNode> nodes) throws InterruptedException {
        nodes.forEach(LocalNode::signalKill);
        for (LocalNode node : nodes) {
            node.kill();
        }
    }
}
