package idem.cluster.client;

import idem.cluster.store.BlobClient;
import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The blobs of one submission, which are kept at hand until the cluster has accepted it. It is thread-safe. */
final class Uploads implements AutoCloseable {
    /** Far less than the age at which a blob that nothing names is collected. */
    private static final long HOLD_EVERY_NS = TimeUnit.SECONDS.toNanos(5);

    private final BlobClient blobs;
    private final IdentityHashMap<byte[], CompletableFuture<BlobRef>> byContent = new IdentityHashMap<>();
    private final InputUpload input;
    private long heldNs = System.nanoTime();

    Uploads(BlobClient blobs) {
        this.blobs = blobs;
        input = new InputUpload(blobs);
    }

    InputUpload input() {
        return input;
    }

    synchronized void start(byte[] content) {
        byContent.put(content, blobs.putDurable(content));
        holdIfDue();
    }

    synchronized CompletableFuture<BlobRef> of(byte[] content) {
        return Objects.requireNonNull(byContent.get(content));
    }

    synchronized long bytes() {
        return byContent.keySet().stream().mapToLong(content -> content.length).sum();
    }

    synchronized void startAgain(List<BlobRef> lacking) {
        Set<BlobRef> again = Set.copyOf(lacking);
        input.startAgain(again);
        byContent.replaceAll(
                (content, upload) -> again.contains(upload.resultNow()) ? blobs.putDurable(content) : upload);
    }

    /** Keeps what has been stored from being collected, however long the rest takes. */
    synchronized void holdIfDue() {
        if (System.nanoTime() - heldNs > HOLD_EVERY_NS) {
            heldNs = System.nanoTime();
            blobs.hold(input.stored());
            blobs.hold(byContent.values().stream()
                    .filter(upload -> upload.state() == Future.State.SUCCESS)
                    .map(Future::resultNow)
                    .toList());
        }
    }

    @Override
    public synchronized void close() {
        input.stop();
        byContent.values().forEach(upload -> upload.cancel(true));
    }

    /** Stops them all, and returns their hashes. */
    synchronized List<String> giveUp() {
        close();
        return Stream.concat(
                        byContent.keySet().stream().map(Sha256::of),
                        input.stored().stream().map(BlobRef::sha256))
                .toList();
    }
}
