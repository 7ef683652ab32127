package idem.cluster.client;

import idem.cluster.protocol.Leader;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the connections of clients that have been closed, for a process that runs many commands. The next client of the same cluster is spared
 * the threads, the handshakes and the search for the leader. It is thread-safe.
 */
public final class KeptConnections {
    public static final KeptConnections NONE = new KeptConnections(0);

    /** A command after a longer pause finds out afresh whether the cluster is up, and lets it in. */
    private static final long FRESH_NS = TimeUnit.SECONDS.toNanos(10);

    /** Who a client is, and to which cluster. A certificate may be replaced under its name. */
    record Key(ClusterConfig config, String certificate) {
        static Key of(ClusterConfig config) throws IOException {
            return new Key(
                    config,
                    config.credentials() == null
                            ? ""
                            : Files.readString(config.credentials().certificate()));
        }
    }

    record Kept(Key key, Transport transport, Leader leader, long sinceNs) {}

    private final int most;
    private final Deque<Kept> kept = new ArrayDeque<>();

    public KeptConnections(int most) {
        this.most = most;
    }

    synchronized Optional<Kept> take(Key key) {
        Optional<Kept> found = kept.stream()
                .filter(each -> each.key().equals(key) && System.nanoTime() - each.sinceNs() < FRESH_NS)
                .findFirst();
        found.ifPresent(kept::remove);
        return found;
    }

    void keep(Key key, Transport transport, Leader leader) {
        Kept surplus;
        synchronized (this) {
            kept.addFirst(new Kept(key, transport, leader, System.nanoTime()));
            surplus = kept.size() > most ? kept.removeLast() : null;
        }
        if (surplus != null) {
            surplus.transport().close();
        }
    }
}
