package idem.cluster.store;

import idem.cluster.net.Transport;
import idem.engine.ports.BlobRef;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** Stores and fetches lasting blobs from a process that has no disk in the cluster. It keeps trying, as {@link Blobs} does. */
public final class BlobClient implements AutoCloseable {
    /** Bounds the pieces that wait in memory when a program has hundreds of packs. */
    private static final int PUTS_AT_ONCE = 16;

    private final Disks disks;
    private final Operations operations = new Operations();
    private final Semaphore puts = new Semaphore(PUTS_AT_ONCE, true);

    public BlobClient(Transport transport, DiskDirectory directory) {
        disks = new Disks(transport, directory);
    }

    /** Fails if too few disks have room. */
    public CompletableFuture<BlobRef> putLasting(byte[] bytes) {
        return operations.start(() -> {
            Content content = Content.of(new Shelf.Lasting(), bytes);
            puts.acquire();
            try {
                return new Put(disks, content, () -> disks.ringFor(content.sha256())).awaitQuorumOrRefusal();
            } finally {
                puts.release();
            }
        });
    }

    public CompletableFuture<byte[]> get(BlobRef blob) {
        return operations.start(() -> new Get(disks, blob).await());
    }

    @Override
    public void close() {
        operations.close();
    }
}
