package idem.cluster.node;

import idem.cluster.client.KnownNodes;
import idem.cluster.time.Loop;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.DistinctLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the cluster's folder on a node's machine up to date, for the commands and the nodes that start from it later. The
 * folder may be read-only, so nothing waits for it.
 */
final class ClusterNotes {
    private interface Note {
        void write(Path folder) throws IOException;
    }

    private final ClusterConfig config;
    private final @Nullable Path folder;
    private final Loop loop;
    private final DistinctLog log = new DistinctLog();
    private List<Address> voters = List.of();

    ClusterNotes(ClusterConfig config, Loop loop) {
        this.config = config;
        this.loop = loop;
        folder = config.folder();
    }

    List<Address> knownNodes() {
        return folder == null ? List.of() : new KnownNodes(folder, config).all();
    }

    /** A data folder that is restored from before a recovery does not know of it. */
    void joinedIn(ClusterGeneration era) {
        if (era.isAfter(config.era())) {
            write(into -> ClusterConfig.enter(into, era));
        }
    }

    void votersAre(List<Address> latest) {
        if (!latest.equals(voters) && !config.founders().containsAll(latest)) {
            voters = latest;
            // A recovery may have named other founders since the node started.
            write(into -> new KnownNodes(into, ClusterConfig.load(into)).add(latest));
        }
    }

    private void write(Note note) {
        Path into = folder;
        if (into != null) {
            var _ = loop.offload(() -> {
                try {
                    note.write(into);
                } catch (IOException e) {
                    log.report("could not keep " + into + " up to date: " + e);
                }
                return into;
            });
        }
    }
}
