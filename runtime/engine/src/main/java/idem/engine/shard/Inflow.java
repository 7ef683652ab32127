package idem.engine.shard;

/**
 * Counts the bytes that a shard has been sent since its committed checkpoint. A replay would bring them all at once, and they
 * may all have to queue. Only the shard's thread changes it, but any may read it.
 */
@SuppressWarnings("NonAtomicVolatileUpdate") // It has one writer.
public final class Inflow {
    private volatile long localBytes;
    private volatile long remoteBytes;
    private long everBytes;
    private long checkpointedLocalBytes;
    private long checkpointedRemoteBytes;

    /** Returns what it would be sent again if it moved. */
    public long bytes() {
        return localBytes + remoteBytes;
    }

    /** Returns what it would be sent again if its node were lost, and the logs there with it. */
    public long remoteBytes() {
        return remoteBytes;
    }

    /** Counts all that this incarnation has been sent. */
    long everBytes() {
        return everBytes;
    }

    void count(int bytes, boolean remote) {
        everBytes += bytes;
        if (remote) {
            remoteBytes += bytes;
        } else {
            localBytes += bytes;
        }
    }

    void checkpoint() {
        checkpointedLocalBytes = localBytes;
        checkpointedRemoteBytes = remoteBytes;
    }

    void commit() {
        localBytes -= checkpointedLocalBytes;
        remoteBytes -= checkpointedRemoteBytes;
    }
}
