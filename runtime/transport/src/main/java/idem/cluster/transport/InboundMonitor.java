package idem.cluster.transport;

import idem.cluster.time.Loop;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Tells a node that is deaf from one whose answers may be queued behind all else that it is being sent. It is thread-safe. */
final class InboundMonitor {
    /** Far more than a node gets while it waits, and far less than any link carries. */
    private static final double HEAVY_BYTES_PER_SECOND = 500_000;

    private static final long SAMPLE_NS = TimeUnit.MILLISECONDS.toNanos(400);

    private final LongSupplier receivedBytes;
    private final Loop loop;
    private long sampledNs;
    private long sampledBytes;
    private boolean heavy;

    InboundMonitor(LongSupplier receivedBytes, Loop loop) {
        this.loop = loop;
        sampledNs = loop.nanoTime();
        this.receivedBytes = receivedBytes;
    }

    /** Judges by the time since it was last asked, if that is long enough to tell. */
    synchronized boolean isHeavy() {
        long nowNs = loop.nanoTime();
        if (nowNs - sampledNs >= SAMPLE_NS) {
            long bytes = receivedBytes.getAsLong();
            heavy = (bytes - sampledBytes) * 1e9 / (nowNs - sampledNs) >= HEAVY_BYTES_PER_SECOND;
            sampledNs = nowNs;
            sampledBytes = bytes;
        }
        return heavy;
    }
}
