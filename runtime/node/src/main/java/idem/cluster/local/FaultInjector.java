package idem.cluster.local;

import idem.cluster.store.Folders;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Faults;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * Inflicts faults on the processes, links and disks of a {@link LocalCluster}, and undoes them. When and to whom is for
 * its caller to say, and so is whether the cluster behaved.
 *
 * <p>Faults of different kinds may overlap: a node that is restarted while it is meant to be paused or cut off is so
 * again. The methods block, and different threads may call them for different nodes.
 */
public final class FaultInjector {
    /** A signal takes a moment to stop every thread. */
    private static final Duration STANDSTILL = Duration.ofMillis(100);

    private final LocalCluster cluster;
    private final Duration patience;
    private final Set<LocalNode> killed = ConcurrentHashMap.newKeySet();
    private final Set<LocalNode> paused = ConcurrentHashMap.newKeySet();
    private final Map<LocalNode, Faults> links = new ConcurrentHashMap<>();

    /** @param patience how long a node may fail to answer a request about its links, beyond a second attempt */
    public FaultInjector(LocalCluster cluster, Duration patience) {
        this.cluster = cluster;
        this.patience = patience;
    }

    /** Says whether a node has been neither killed nor paused. */
    public boolean isAwake(LocalNode node) {
        return !killed.contains(node) && !paused.contains(node);
    }

    /** A fault must not cover up a death that nobody asked for. */
    public void requireAccountedFor(LocalNode node) throws IOException {
        if (!killed.contains(node) && node.process().isEmpty()) {
            throw new IOException("node " + node.index() + " stopped of its own accord; see " + node.log());
        }
    }

    /** Kills nodes at the same moment. */
    public void kill(List<LocalNode> nodes) throws InterruptedException {
        killed.addAll(nodes);
        LocalCluster.kill(nodes);
    }

    /** Starts killed nodes side by side, on whatever is in their folders. */
    public void restart(List<LocalNode> nodes) throws IOException, InterruptedException {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<?>> starts = new ArrayList<>();
            for (LocalNode node : nodes) {
                starts.add(threads.submit(() -> {
                    restart(node);
                    return null;
                }));
            }
            for (Future<?> start : starts) {
                start.get();
            }
        } catch (ExecutionException e) {
            throw new IOException("a node did not start again: " + e.getCause(), e);
        }
    }

    public void pause(List<LocalNode> nodes) throws IOException, InterruptedException {
        for (LocalNode node : nodes) {
            if (paused.add(node) && !killed.contains(node)) {
                node.pause();
            }
        }
    }

    public void resume(List<LocalNode> nodes) throws IOException, InterruptedException {
        for (LocalNode node : nodes) {
            if (paused.remove(node) && !killed.contains(node)) {
                node.resume();
                tellLinks(node);
            }
        }
    }

    /** Replaces the faults on nodes' links. One that is not awake is told when it is. */
    public void setLinks(List<LocalNode> nodes, Faults faults) throws IOException, InterruptedException {
        for (LocalNode node : nodes) {
            links.put(node, faults);
            tellLinks(node);
        }
    }

    public void resetConnections(LocalNode node) throws IOException, InterruptedException {
        tell(node, () -> cluster.resetConnections(node));
    }

    /** Keeps a copy of a node's disk. The node stands still meanwhile, so the copy is what a crash would have left. */
    public void backUp(LocalNode node) throws IOException, InterruptedException {
        List<LocalNode> toPause = paused.contains(node) ? List.of() : List.of(node);
        pause(toPause);
        Thread.sleep(STANDSTILL);
        Folders.delete(backupOf(node));
        Folders.copy(node.data(), backupOf(node));
        resume(toPause);
    }

    /** Kills a node, and deletes its data folder. */
    public void wipe(LocalNode node) throws IOException, InterruptedException {
        kill(List.of(node));
        node.wipe();
    }

    /** Kills a node, and puts its backup in place of its disk, which uses the backup up. */
    public void rollBack(LocalNode node) throws IOException, InterruptedException {
        wipe(node);
        Files.move(backupOf(node), node.data());
    }

    private void restart(LocalNode node) throws IOException, InterruptedException {
        cluster.restart(node);
        killed.remove(node);
        if (paused.contains(node)) {
            node.pause();
        }
        tellLinks(node);
    }

    private void tellLinks(LocalNode node) throws IOException, InterruptedException {
        Faults faults = links.get(node);
        if (faults != null) {
            tell(node, () -> cluster.inject(node, faults));
        }
    }

    /** The first request after a restart can still go down the old connection. */
    private void tell(LocalNode node, Supplier<CompletableFuture<?>> request) throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        for (int attempt = 1; isAwake(node); attempt++) {
            try {
                request.get().join();
                return;
            } catch (CompletionException e) {
                if (attempt > 1) {
                    if (System.nanoTime() - startNs > patience.toNanos()) {
                        throw new IOException("the node at " + node.address() + " did not answer: " + e.getCause(), e);
                    }
                    Thread.sleep(Timeouts.RETRY);
                }
            }
        }
    }

    private static Path backupOf(LocalNode node) {
        return node.data().resolveSibling("backup");
    }
}
