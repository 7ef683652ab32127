package idem.cluster.store;

import idem.cluster.transport.Transport;
import idem.engine.ports.BlobRef;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Stores and fetches durable blobs from a process that has no disk in the cluster. It keeps trying, as {@link Blobs} does. */
public final class BlobClient implements AutoCloseable {
    /** Bounds the pieces that wait in memory when a program has hundreds of packs. */
    private static final int BYTES_AT_ONCE = 16 * BlobRequest.PIECE_BYTES;

    /** A small blob's time goes on connecting and syncing, so more of those go at once, but not so many as to swamp a disk. */
    private static final int LEAST_BYTES_PER_PUT = BlobRequest.PIECE_BYTES / 4;

    /** A disk that takes longer to say whether it has a blob is taken not to. */
    private static final Duration HOLD_TIMEOUT = Duration.ofSeconds(3);

    /** From here on, sending every copy over one link would take longer than having the disks pass them on. */
    private static final long LEAST_RELAYED_BYTES = 64 << 20;

    /** How a blob's bytes get to the disks. */
    public enum Route {
        DIRECT,

        /**
         * They go to one disk, and the others fetch them from there. That takes twice as long, but spares the sender's link. Whatever replaces
         * a copy that fails or stalls is sent directly.
         */
        RELAYED
    }

    /** A put or a fetch, whose {@code progress} grows for as long as it is getting anywhere. */
    public record Transfer<T>(CompletableFuture<T> result, LongSupplier progress) {}

    /**
     * A blob that is on a quorum, and whether it had to be sent for that.
     *
     * @param released completes once the copies beyond the quorum have let go of its bytes too
     */
    public record Stored(BlobRef blob, boolean wasSent, CompletableFuture<?> released) {}

    private final Disks disks;
    private final Operations operations;
    private final Duration holdTimeout;
    private final AsyncSemaphore puts = new AsyncSemaphore(BYTES_AT_ONCE);

    public BlobClient(Transport transport, DiskDirectory directory) {
        this(transport, directory, HOLD_TIMEOUT);
    }

    BlobClient(Transport transport, DiskDirectory directory, Duration holdTimeout) {
        this.holdTimeout = holdTimeout;
        disks = new Disks(transport, directory, transport.loop());
        operations = new Operations(transport.loop());
    }

    /** Fails if too few disks have room, which is how new work is refused. */
    public CompletableFuture<BlobRef> putDurable(byte[] bytes) {
        return operations.start(put -> put.when(
                disks.loop().offload(() -> Content.of(new RetentionClass.Durable(), bytes)),
                content -> puts.admit(
                        put,
                        Math.clamp(bytes.length, LEAST_BYTES_PER_PUT, BlobRequest.PIECE_BYTES),
                        () -> put(put, content, Route.DIRECT))));
    }

    /**
     * Stores one of a long series of blobs, unless enough of the disks that it would go to have it. It hashes the bytes on the
     * caller's thread.
     */
    public CompletableFuture<Stored> putUnlessHeld(byte[] bytes, Route route) {
        Content content = Content.of(new RetentionClass.Durable(), bytes);
        return operations.start(store -> store.when(
                findCopies(content.sha256(), bytes.length),
                found -> ifOnQuorum(found).ifPresentOrElse(store.result::complete, () -> send(store, content, route))));
    }

    /** Chooses the route for a series of blobs of so many bytes in all. Loopback is no link worth sparing. */
    public Route routeFor(long seriesBytes) {
        boolean isRemote = disks.directory().live().stream()
                .anyMatch(disk -> !disk.address().isLoopback());
        return isRemote && seriesBytes >= LEAST_RELAYED_BYTES ? Route.RELAYED : Route.DIRECT;
    }

    /** Does the first half of {@link #putUnlessHeld}, which needs no bytes. It yields nothing if they must be sent. */
    public CompletableFuture<Optional<Stored>> findHeld(String sha256, int size) {
        return operations.start(
                find -> find.when(findCopies(sha256, size), found -> find.result.complete(ifOnQuorum(found))));
    }

    /** Keeps blobs that are not yet named from being collected for another while, if their holders can be reached. */
    public void hold(Collection<BlobRef> blobs) {
        Holders.byDisk(blobs).forEach((id, held) -> {
            Disk disk = disks.find(id);
            if (disk != null) {
                var _ = new Holders(disks).ask(disk, held, Duration.ofMillis(Long.MAX_VALUE));
            }
        });
    }

    /** See {@link idem.engine.ports.Blobs#doubtHoldersOf}. */
    public void doubtHoldersOf(List<BlobRef> blobs) {
        new Holders(disks).shunThoseWithout(blobs);
    }

    public CompletableFuture<byte[]> get(BlobRef blob) {
        return fetch(blob).result();
    }

    public Transfer<byte[]> fetch(BlobRef blob) {
        var fetchProgress = new FetchProgress(disks.window());
        return new Transfer<>(
                operations.start(get -> Get.start(get, disks, blob, fetchProgress)), fetchProgress::bytes);
    }

    /** Puts take turns, so each moves for as long as any does. */
    public Transfer<BlobRef> storing(CompletableFuture<BlobRef> put) {
        return new Transfer<>(put, disks::piecesStored);
    }

    @Override
    public void close() {
        operations.close();
    }

    private CompletableFuture<BlobRef> findCopies(String sha256, int size) {
        return CopySearch.start(disks, new BlobRef(sha256, size, List.of()), holdTimeout);
    }

    private Optional<Stored> ifOnQuorum(BlobRef found) {
        return disks.policy().quorum().isMetBy(found.holders())
                ? Optional.of(new Stored(found, false, CompletableFuture.completedFuture(null)))
                : Optional.empty();
    }

    private void send(Operation<Stored> store, Content content, Route route) {
        var put = new Operation<BlobRef>(disks.loop());
        store.atEnd(() -> put.result.cancel(false));
        Put copies = put(put, content, route);
        store.when(put.result, blob -> store.result.complete(new Stored(blob, true, copies.fullyHeld())));
    }

    private Put put(Operation<BlobRef> put, Content content, Route route) {
        return new Put(
                put,
                disks,
                content,
                route,
                () -> disks.ringFor(content.sha256()),
                why -> put.result.completeExceptionally(new IOException(why)));
    }
}
