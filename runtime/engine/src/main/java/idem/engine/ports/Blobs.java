package idem.engine.ports;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One run's replicated storage. No method blocks, and futures complete on any thread. An operation keeps trying,
 * through any failure of nodes, until it completes or its future is cancelled.
 */
public interface Blobs {
    /**
     * Stores a layer, which matters only until later ones replace it. Completes once it is synced on a quorum of
     * machines. If too few have room, it waits a while, and then fails with {@link DisksFullException}.
     */
    CompletableFuture<BlobRef> putCheckpoint(int epoch, byte[] content);

    /** Stores a blob for good, completing as {@link #putCheckpoint} does, but waits for room without limit. It is repaired once a run's state names it. */
    CompletableFuture<BlobRef> putDurable(byte[] content);

    /** Stores a result as {@link #putDurable} does. A store may keep the name beside it. */
    default CompletableFuture<BlobRef> putResult(String name, byte[] content) {
        return putDurable(content);
    }

    /** Does the same for a pack, which holds the bytes of several results. */
    default CompletableFuture<BlobRef> putPack(List<PackedResult> results, byte[] content) {
        return putDurable(content);
    }

    /** Hears that too few of some blobs' holders say that they have them, so that the next puts can go elsewhere. */
    default void doubtHoldersOf(List<BlobRef> blobs) {}

    /** Says to how many other machines a result is sent at once. */
    default int uploadsPerResult() {
        return 2;
    }

    /** Fetches and verifies a blob, or fails with {@link BlobGoneException}. */
    CompletableFuture<byte[]> get(BlobRef blob);

    /** Counts the bytes that have come for this run, of whole blobs or not, and for any fetch that it had to wait for. */
    default long fetchedBytes() {
        return 0;
    }

    /** Counts the bytes of large layers whose puts have completed, and that stay in memory for their last copies. */
    default long trailingBytes() {
        return 0;
    }

    /** Says whether all of a checkpoint's copies are believed to be on live nodes that stay. If not, the engine writes it anew. */
    boolean isFullyHeld(int epoch, BlobRef checkpoint);

    /** Lets this node's disk delete all other checkpoints. */
    void retainCheckpoints(Retention retention);
}
