package idem.cluster.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The accepted connections that have yet to show that they belong to the cluster. They share the process's descriptors
 * with its disk, so they are bounded. The oldest makes way, since a true caller greets at once.
 */
final class UnauthenticatedConnections {
    /** Two for each node of the largest cluster. Half a TLS handshake holds about 46 KB outside the heap. */
    static final int MOST = 2_048;

    private static final int SHARE_OF_DESCRIPTORS = 4;

    private final SequencedSet<Connection> waiting = new LinkedHashSet<>();
    private long most = MOST;

    /** Is left until there is a port to call, since a client would pay for the question with a slower start. */
    synchronized void fitToProcess() {
        if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                && system.getMaxFileDescriptorCount() > 0) {
            most = Math.min(MOST, system.getMaxFileDescriptorCount() / SHARE_OF_DESCRIPTORS);
        }
    }

    synchronized void add(Connection connection) {
        waiting.add(connection);
        if (waiting.size() > most) {
            waiting.removeFirst().resetUnlessGreeted();
        }
    }

    synchronized void remove(Connection connection) {
        waiting.remove(connection);
    }
}
