package idem.cluster.node;

import idem.cluster.node.threads.ThreadPriorities;
import idem.cluster.store.Disk;
import idem.cluster.transport.Address;
import idem.cluster.transport.Transport;
import idem.engine.ports.ClusterScale;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts the threads through which each commit passes first on a voter among many machines. A new leader there has half a dozen busy threads, among them the
 * compilers. On a small machine the network's equal share is less than it needs, and verdicts, commits and heartbeats all queue
 * behind it. See {@code journal/a-new-leader-among-hundreds.md}.
 */
final class NetworkPriority {
    /** Ratis names its threads after their replica. */
    private static final Pattern SPARED =
            Pattern.compile("^(" + Transport.THREAD_NAME + "|" + ControlLoop.THREAD_NAME + "|replica|raft-|[0-9]+-)");

    private static final Logger LOG = LoggerFactory.getLogger(NetworkPriority.class);

    private final AtomicBoolean given = new AtomicBoolean();

    /** Says, once, that the time has come. Nodes that share a machine must not give way to each other, and some may have yet to join. */
    boolean isDue(Address self, List<Address> voters, ClusterScale scale, List<Address> founders, List<Disk> live) {
        return !given.get()
                && voters.contains(self)
                && scale.isLarge()
                && founders.stream().noneMatch(other -> other.host().equals(self.host()) && !other.equals(self))
                && hasMachineToItself(self, live)
                && given.compareAndSet(false, true);
    }

    private static boolean hasMachineToItself(Address self, List<Disk> live) {
        return live.stream()
                .filter(own -> own.address().equals(self))
                .anyMatch(own -> live.stream()
                        .filter(other -> other.machine().equals(own.machine()))
                        .allMatch(other -> other.address().node().equals(self)));
    }

    /** It may block. */
    static boolean give() {
        try {
            ThreadPriorities.lower(SPARED.asPredicate().negate());
            return true;
        } catch (IOException e) {
            LOG.info("the network's threads keep their usual priority: {}", e.toString());
            return false;
        }
    }
}
