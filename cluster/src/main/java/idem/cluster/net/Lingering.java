package idem.cluster.net;

import io.netty.channel.EventLoop;
import java.util.Iterator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The connections whose frames are waiting for others to share a write with. They are all written on one timer, since on
 * a small machine waking a thread costs about as much as a write. It is thread-safe.
 */
final class Lingering {
    private final Set<Connection> waiting = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean timed = new AtomicBoolean();

    /** Has {@code connection} written within about {@code mostNs}. */
    void add(Connection connection, EventLoop loop, long mostNs) {
        if (waiting.add(connection) && timed.compareAndSet(false, true)) {
            try {
                var _ = loop.schedule(this::release, mostNs, TimeUnit.NANOSECONDS);
            } catch (RejectedExecutionException shutDown) {
                waiting.clear();
            }
        }
    }

    private void release() {
        timed.set(false);
        for (Iterator<Connection> each = waiting.iterator(); each.hasNext(); ) {
            Connection connection = each.next();
            each.remove();
            connection.writeSoon();
        }
    }
}
