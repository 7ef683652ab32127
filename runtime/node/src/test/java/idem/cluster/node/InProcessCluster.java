package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.client.ClusterClient;
import idem.cluster.consensus.ratis.MirroredFile;
import idem.cluster.ledger.Origin;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.store.Folders;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FaultInjection;
import idem.cluster.transport.Faults;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Transport;
import idem.engine.ports.BlobRef;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.wire.RecordCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Real nodes on loopback, in this process, whose disks a test can copy, restore, damage and wipe. */
final class InProcessCluster implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    final ClusterConfig config;
    final ClusterClient client;

    private final Path root;
    private final @Nullable Path memory;
    private final Transport transport;
    private final Calls calls;
    private final List<Address> addresses = new ArrayList<>();
    private final Map<Address, NodeRunner> running = new HashMap<>();

    InProcessCluster(Path root, int founders) throws IOException {
        this(root, founders, ClusterConfig.USUAL_DIRECT_UP_TO);
    }

    InProcessCluster(Path root, int founders, int directUpTo) throws IOException {
        this(root, founders, directUpTo, null);
    }

    /** @param memory stands for the machines' memory. Without it, each kill is a loss of power. */
    InProcessCluster(Path root, int founders, int directUpTo, @Nullable Path memory) throws IOException {
        this(
                root,
                new ClusterConfig(UUID.randomUUID().toString(), FreePorts.onLoopback(founders), null, directUpTo),
                memory);
    }

    InProcessCluster(Path root, ClusterConfig config, @Nullable Path memory) throws IOException {
        this.memory = memory;
        this.root = root;
        this.config = config;
        addresses.addAll(config.founders());
        transport = Transport.client(config);
        calls = new Calls(transport);
        client = ClusterClient.connect(config, PATIENCE);
        for (Address address : addresses) {
            Node.format(config, address, data(address));
        }
        start(addresses);
        awaitSettled(addresses.size());
    }

    Address newAddress() {
        try {
            addresses.addAll(FreePorts.onLoopback(1));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return addresses.getLast();
    }

    List<Address> addresses() {
        return List.copyOf(addresses);
    }

    NodeRunner node(Address address) {
        return running.get(address);
    }

    Path data(Address address) {
        return root.resolve("node-" + address.port());
    }

    void start(List<Address> nodes) throws IOException {
        for (Address address : nodes) {
            running.put(address, NodeRunner.start(settingsOf(address)));
        }
    }

    void startWorker(Address address) throws IOException {
        running.put(address, NodeRunner.start(settingsOf(address).withRole(true, "")));
    }

    private NodeSettings settingsOf(Address address) {
        return new NodeSettings(config, address, address.toString(), data(address), 1, true, false, memory);
    }

    /** Stops nodes at the same moment, so that none of them is replaced while the others still run. */
    void kill(List<Address> nodes) {
        Set<Address> all = Set.copyOf(addresses);
        if (nodes.size() > 1) {
            nodes.forEach(node -> setFaults(node, Faults.NONE.withCuts(all, all)));
        }
        List<NodeRunner> victims = nodes.stream().map(running::remove).toList();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            victims.forEach(node -> threads.submit(() -> {
                node.close();
                return null;
            }));
        }
    }

    void setFaults(Address node, Faults faults) {
        FaultInjection.set(transport, node, faults).join();
    }

    void wipe(Address node) throws IOException {
        Folders.delete(data(node));
    }

    /** Copies a running node's disk, as a backup would. */
    Path backUp(Address node) throws IOException {
        Path backup = root.resolve("backup-" + UUID.randomUUID());
        Folders.copy(data(node), backup);
        return backup;
    }

    /** The node's note of its progress goes too, as if it had been unable to write that, so only its other defences are left. */
    void restore(Address node, Path backup) throws IOException {
        restoreOnlyTheData(node, backup);
        forgetProgress(node);
    }

    void forgetProgress(Address node) throws IOException {
        try (var notes = Files.newDirectoryStream(root, "progress-*_" + node.port() + "{,.mirror}")) {
            for (Path note : notes) {
                Files.delete(note);
            }
        }
    }

    void restoreOnlyTheData(Address node, Path backup) throws IOException {
        wipe(node);
        Folders.copy(backup, data(node));
    }

    List<Path> logSegments(Address node) throws IOException {
        try (Stream<Path> paths = Files.walk(data(node))) {
            return paths.filter(path -> path.getFileName().toString().startsWith("log_"))
                    .toList();
        }
    }

    /** Commits something that must never be lost: a run, already stopped, with the given name. */
    void record(String name) {
        Request submit = stoppedRun(name);
        await(() -> ask(submit) instanceof Reply.Submitted);
    }

    static Request stoppedRun(String name) {
        BlobRef nothing = new BlobRef("0".repeat(64), 0, List.of());
        RunState stopped = RunState.submitted(nothing, List.of(), 0).apply(new RunCommand.Cancel());
        return new Request.Submit(name, new Origin(name, nothing, "", nothing, "", "", 0), stopped);
    }

    List<String> recorded() {
        return client.status().runs().stream().map(run -> run.origin().name()).toList();
    }

    /** Puts a request to the leader once, and returns null if none answers. */
    Reply ask(Request request) {
        return calls.findLeader(addresses, Duration.ofSeconds(1))
                .join()
                .map(leader -> calls.send(leader.address(), request, Duration.ofSeconds(2))
                        .exceptionally(_ -> null)
                        .join())
                .orElse(null);
    }

    /** Repeats a request until the leader says that it is done, as a client would. */
    void carryOut(Request request) {
        await(() -> ask(request) instanceof Reply.Done);
    }

    /** Puts a request to one node. */
    CompletableFuture<Reply> send(Address node, Request request) {
        return calls.send(node, request, PATIENCE);
    }

    /** Says whether any leader answers a read within the time. */
    boolean answersWithin(Duration time) {
        return holdsWithin(time, () -> ask(new Request.Status()) instanceof Reply.Status);
    }

    ClusterStatus awaitStatus(Predicate<ClusterStatus> condition) {
        AtomicReference<ClusterStatus> last = new AtomicReference<>();
        boolean reached = holdsWithin(PATIENCE, () -> condition.test(last.updateAndGet(_ -> client.status())));
        assertThat(reached).as(() -> "the cluster stayed at " + last.get()).isTrue();
        return last.get();
    }

    ClusterStatus awaitSettled(int live) {
        return awaitStatus(status -> status.settled() && status.live().size() == live);
    }

    /** Waits until each running node's disk has a watermark of all that has been committed. */
    void awaitWatermarks() {
        long version = client.status().version();
        await(() -> running.keySet().stream()
                .allMatch(node -> MirroredFile.read(data(node).resolve("mark"))
                        .map(RecordCodec.of(CommitWatermark.class)::decode)
                        .filter(watermark -> watermark.version() >= version)
                        .isPresent()));
    }

    static void await(BooleanSupplier condition) {
        assertThat(holdsWithin(PATIENCE, condition))
                .as("waited for " + PATIENCE)
                .isTrue();
    }

    @Override
    public void close() {
        client.close();
        kill(List.copyOf(running.keySet()));
        transport.close();
    }

    private static boolean holdsWithin(Duration time, BooleanSupplier condition) {
        long deadlineNs = System.nanoTime() + time.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNs > 0) {
                return false;
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
        }
        return true;
    }
}
