package idem.engine.checkpoint;

import idem.engine.ports.BlobRef;
import idem.engine.ports.Blobs;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Stores the small layers of one node's shards end to end, since a blob costs three requests, files and syncs whatever
 * its size. Waiting for the node's last shard delays nothing: an epoch can't commit without it. It is thread-safe.
 */
public final class Bundler {
    /** A restore fetches whole blobs, and a disk keeps one while any of its layers is needed. */
    private static final int MOST_BUNDLE_BYTES = 1 << 20;

    private static final int MOST_SMALL_BYTES = MOST_BUNDLE_BYTES / 4;

    private final Blobs blobs;
    private final List<Part> waiting = new ArrayList<>();
    private int waitingBytes;
    private int openEpoch;
    private int shardsAwaited;

    private record Part(byte[] content, CompletableFuture<Layer> stored) {
        static List<Part> of(List<byte[]> contents) {
            return contents.stream()
                    .map(content -> new Part(content, new CompletableFuture<>()))
                    .toList();
        }
    }

    public Bundler(Blobs blobs) {
        this.blobs = blobs;
    }

    /** Says whether a layer of this size is stored at once. A smaller one waits for the node's other shards. */
    public static boolean isStoredAlone(long bytes) {
        return bytes > MOST_SMALL_BYTES;
    }

    /** Begins an epoch in which the node has so many {@code shards}. Call it before any of them hears of the epoch. */
    public synchronized void open(int epoch, int shards) {
        openEpoch = epoch;
        shardsAwaited = shards;
        waiting.clear();
        waitingBytes = 0;
    }

    /**
     * Stores all of one shard's layers for an epoch. A blob is given up only once all its layers are cancelled: a shard
     * that has yet to hear of the epoch's end would take that for a failure.
     */
    public synchronized List<CompletableFuture<Layer>> store(int epoch, List<byte[]> contents) {
        List<Part> parts = Part.of(contents);
        if (epoch == openEpoch) {
            parts.forEach(this::add);
            if (--shardsAwaited == 0) {
                flush();
            }
        }
        return parts.stream().map(Part::stored).toList();
    }

    /** Stores a layer that comes after the rest of its checkpoint, and so waits for no company. */
    public synchronized CompletableFuture<Layer> storeLate(int epoch, byte[] content) {
        List<Part> parts = Part.of(List.of(content));
        if (epoch == openEpoch) {
            put(epoch, content, parts);
        }
        return parts.getFirst().stored;
    }

    private void add(Part part) {
        if (isStoredAlone(part.content.length)) {
            put(openEpoch, part.content, List.of(part));
            return;
        }
        if (waitingBytes + part.content.length > MOST_BUNDLE_BYTES) {
            flush();
        }
        waiting.add(part);
        waitingBytes += part.content.length;
    }

    private void flush() {
        if (!waiting.isEmpty()) {
            ByteBuffer bundle = ByteBuffer.allocate(waitingBytes);
            waiting.forEach(part -> bundle.put(part.content));
            put(openEpoch, bundle.array(), waiting);
            waiting.clear();
            waitingBytes = 0;
        }
    }

    private void put(int epoch, byte[] content, List<Part> parts) {
        CompletableFuture<BlobRef> put = blobs.putCheckpoint(epoch, content);
        var awaited = new AtomicInteger(parts.size());
        int endBytes = 0;
        for (Part part : parts) {
            int offsetBytes = endBytes;
            int lengthBytes = part.content.length;
            endBytes += lengthBytes;
            CompletableFuture<Layer> stored = part.stored;
            var _ = put.whenComplete((blob, failure) -> {
                if (blob == null) {
                    stored.completeExceptionally(failure);
                } else {
                    stored.complete(new Layer(epoch, blob, offsetBytes, lengthBytes));
                }
            });
            var _ = stored.whenComplete((_, _) -> {
                if (awaited.decrementAndGet() == 0) {
                    put.cancel(false);
                }
            });
        }
    }
}
