package idem.bench;

import idem.bench.faults.SickNodes;
import idem.cluster.local.Lifetime;
import idem.cluster.local.LocalCluster;
import idem.cluster.local.NodeOptions;
import idem.cluster.store.Folders;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A temporary folder, which is kept for a look at its logs unless the work in it went well. */
final class Workspace implements AutoCloseable {
    private final Path folder;
    private boolean wanted = true;

    Workspace() throws IOException {
        folder = Files.createTempDirectory("idem-bench-");
    }

    Path folder() {
        return folder;
    }

    /** Starts a new cluster on empty data folders. */
    LocalCluster startCluster(int nodes, NodeOptions options) throws IOException, InterruptedException {
        return startCluster(nodes, ClusterConfig.USUAL_DIRECT_UP_TO, options, SickNodes.none());
    }

    LocalCluster startCluster(int nodes, int directUpTo, NodeOptions options, SickNodes sick)
            throws IOException, InterruptedException {
        Path cluster = Files.createTempDirectory(folder, "cluster-");
        ClusterConfig.create(cluster, FreePorts.onLoopback(nodes), false, directUpTo);
        return LocalCluster.start(cluster, options, Lifetime.TIED, all -> sick.afflict(all, options.cores()));
    }

    void discard() {
        wanted = false;
    }

    @Override
    public void close() throws IOException {
        if (wanted) {
            System.err.println("the input, logs and data are in " + folder);
        } else {
            Folders.delete(folder);
        }
    }
}
