package idem.cluster.node;

import idem.cluster.consensus.ratis.RestartMarkerFile;
import idem.cluster.node.disk.DataFolder;
import idem.cluster.node.watchdog.LogBuffer;
import idem.cluster.protocol.ProcessMetrics;
import idem.cluster.transport.ClusterGeneration;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node running through the cluster's recoveries. A node that learns of a later generation stops, its folder leaves the
 * old one, and it starts again as if its process were new. So nothing that it held in memory crosses over. One that must part from a copy of its
 * folder does likewise.
 */
public final class NodeRunner implements NodeCondition, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeRunner.class);

    private interface Change {
        void apply(DataFolder data) throws IOException;
    }

    private final NodeSettings settings;
    private final CompletableFuture<String> refusal = new CompletableFuture<>();
    private volatile @Nullable Node node;
    private volatile boolean failedToRestart;
    private int starts;

    private NodeRunner(NodeSettings settings) {
        this.settings = settings;
    }

    /** Returns once the node listens, as {@link Node#start} does. */
    public static NodeRunner start(NodeSettings settings) throws IOException {
        NodeRunner runner = new NodeRunner(settings);
        runner.startNode();
        return runner;
    }

    /** Spends so long on having the runtime compiled, once the node is idle, unless a run comes first. The future says whether it got to the end. */
    public synchronized CompletableFuture<Boolean> warmUp(Duration length) {
        if (node == null || !length.isPositive() || settings.delegates()) {
            return CompletableFuture.completedFuture(false);
        }
        return node.warmUp(length).handle((results, failure) -> {
            if (failure == null) {
                LOG.info("warmed up, on {} rounds of its own program", results);
            } else if (!(failure instanceof CancellationException)) {
                LOG.warn("could not warm up, so the first run will be slower: {}", failure.toString());
            }
            return failure == null;
        });
    }

    /** See {@link idem.cluster.membership.Membership#leave}. */
    public synchronized CompletableFuture<Void> leave(Duration grace) {
        return node == null ? CompletableFuture.completedFuture(null) : node.leave(grace);
    }

    /** Has the node {@link #leave} when its process is told to stop, unless there is no grace. */
    public void leaveOnSignal(Duration grace) {
        leaveOnSignal(grace, () -> CompletableFuture.completedFuture(null));
    }

    /** Does the same, and also waits for what {@code beside} begins then. The node's own threads keep to the grace, unless they are stuck. */
    public void leaveOnSignal(Duration grace, Supplier<CompletableFuture<?>> beside) {
        if (grace.isPositive()) {
            Runtime.getRuntime().addShutdownHook(Thread.ofPlatform().unstarted(() -> {
                CompletableFuture.allOf(beside.get(), leave(grace))
                        .completeOnTimeout(null, grace.toSeconds() + 1, TimeUnit.SECONDS)
                        .join();
                LogBuffer.drain();
            }));
        }
    }

    /** Completes, with the reason, if the node can't go on. Its process should then stop. */
    public CompletableFuture<String> refusal() {
        return refusal;
    }

    /** Says whether the {@link #refusal} is for a restart that failed, which another process may well manage. */
    public boolean hasFailedToRestart() {
        return failedToRestart;
    }

    /** Says whether the node's folder has been admitted to the cluster, in this process's life or an earlier one. */
    public synchronized boolean hasEverJoined() {
        return node == null || node.hasEverJoined();
    }

    @Override
    public Optional<String> whyNotReady() {
        Node running = node;
        return running == null ? Optional.of("it is restarting") : running.whyNotReady();
    }

    @Override
    public Optional<ProcessMetrics> metrics() {
        return Optional.ofNullable(node).map(Node::metrics);
    }

    @Override
    public synchronized void close() throws IOException {
        Node running = node;
        node = null;
        if (running != null) {
            running.close();
        }
    }

    private synchronized void startNode() throws IOException {
        Node started = Node.start(settings);
        node = started;
        int start = ++starts;
        var _ = started.refusal().thenAccept(refusal::complete);
        var _ = started.laterGeneration()
                .thenAccept(generation -> restartApart(
                        start,
                        "the cluster has been recovered, so this node joins its generation " + generation,
                        data -> enter(generation, data)));
        var _ = started.copied()
                .thenRun(() -> restartApart(
                        start,
                        "a copy of this node's data folder is in the cluster, and may lack some of its results, so it joins as a new disk",
                        DataFolder::becomeAnotherDisk));
    }

    /** Uses a thread that has no reference to the old node, since the heap may have no room for its ledger and index beside the next. */
    private void restartApart(int start, String why, Change change) {
        Thread.ofPlatform().name("restart").daemon().start(() -> restart(start, why, change));
    }

    private synchronized void restart(int start, String why, Change change) {
        if (node == null || start != starts) {
            return;
        }
        LOG.info("{}: {}", settings.address(), why);
        try {
            close();
            try (DataFolder data = new DataFolder(settings.data(), settings.config())) {
                change.apply(data);
            }
            startNode();
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            failedToRestart = true;
            refusal.complete(why + ", but it could not (" + e.getMessage() + "); mend that, and start it again");
        }
    }

    private void enter(ClusterGeneration generation, DataFolder data) throws IOException {
        // The generation may be the one that it was in, if the recovery kept a group that had been restored.
        settings.notesIn(generation).delete();
        new RestartMarkerFile(settings.memory(), settings.config(), settings.address(), data.generation()).delete();
        new RestartMarkerFile(settings.memory(), settings.config(), settings.address(), generation).delete();
        data.enter(generation);
    }
}
