package idem.cluster.net;

import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Spaces out the writes to each neighbour when many are being written to, so that small frames leave together. A write
 * costs far more than the bytes in it. A node that talks to only a few neighbours is never held up.
 */
final class Pace {
    private static final long WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int UNPACED_CONNECTIONS = 4;
    /** Comes to some 4,000 writes a second from a node, however many neighbours it has. */
    private static final long GAP_PER_CONNECTION_NS = TimeUnit.MICROSECONDS.toNanos(250);

    private static final long RECEIPT_LINGER_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int UNHELD_NEIGHBOURS = 7;
    /** Comes to fewer than 700 writes a second for unhurried frames. */
    private static final long LINGER_PER_NEIGHBOUR_NS = TimeUnit.MICROSECONDS.toNanos(1500);

    private final Lingering receipts = new Lingering();
    private final Lingering unhurried = new Lingering();
    private long windowStartNs = System.nanoTime();
    private int writtenInWindow;
    private volatile long gapNs;

    /** Says whether a frame that has just been queued can wait. If so, its connection will be told when to write. */
    boolean holdsBack(Connection connection, EventLoop loop, Frame frame, int neighbours) {
        if (frame.kind() == Frame.Kind.RECEIPT) {
            receipts.add(connection, loop, RECEIPT_LINGER_NS);
            return true;
        }
        long lingerNs = (neighbours - UNHELD_NEIGHBOURS) * LINGER_PER_NEIGHBOUR_NS;
        if (frame.service() != Service.UNHURRIED_HOST || lingerNs <= 0) {
            return false;
        }
        unhurried.add(connection, loop, lingerNs);
        return true;
    }

    /** Notes a write to a connection whose last one was at {@code previousNs}. */
    synchronized void wrote(long previousNs, long nowNs) {
        if (nowNs - windowStartNs >= WINDOW_NS) {
            gapNs = Math.max(0, writtenInWindow - UNPACED_CONNECTIONS) * GAP_PER_CONNECTION_NS;
            windowStartNs = nowNs;
            writtenInWindow = 0;
        }
        if (previousNs - windowStartNs < 0) {
            writtenInWindow++;
        }
    }

    /** Returns the least time between two writes to one connection. */
    long gapNs() {
        return gapNs;
    }
}
