package idem.cluster.store;

import idem.engine.ports.BlobRef;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Brings a blob that every node wants down a tree, so that its three holders are not asked a thousand times.
 *
 * <p>The live disks, by ascending id, are the tree's positions. The first eight ask the holders, and the rest ask their
 * parents. A node only ever asks one with a lower id, so views that disagree can't make a cycle.
 */
final class Spread {
    private static final int FAN_OUT = 8;
    private static final Duration PARENT_TIMEOUT = Duration.ofSeconds(2);

    /** The more nodes there are, the worse it is if they all give up on parents that are merely waiting for theirs. */
    private static final Duration TIMEOUT_PER_NODE = Duration.ofMillis(25);

    private static final long LOOK_MS = 250;
    /** How long a blob is held in memory for children, and how long it is sought for them. */
    private static final long HOLD_S = 90;

    private final Disks disks;
    private final int ownDisk;
    private final Operations operations;
    private final Map<String, CompletableFuture<byte[]>> blobs = new ConcurrentHashMap<>();

    Spread(Disks disks, int ownDisk, Operations operations) {
        this.disks = disks;
        this.ownDisk = ownDisk;
        this.operations = operations;
    }

    /** Fetches a blob once, however many ask. The future is shared, and must not be cancelled. */
    CompletableFuture<byte[]> fetch(BlobRef blob) {
        return blobs.computeIfAbsent(blob.sha256(), sha256 -> {
            CompletableFuture.delayedExecutor(HOLD_S, TimeUnit.SECONDS).execute(() -> {
                var _ = Objects.requireNonNull(blobs.remove(sha256)).cancel(true);
            });
            return operations.start(() -> fromAbove(blob));
        });
    }

    /** Returns the blob if it is being spread and arrives, or else null. */
    byte @Nullable [] await(BlobRef blob) throws InterruptedException {
        CompletableFuture<byte[]> spreading = blobs.get(blob.sha256());
        try {
            return spreading == null ? null : spreading.get();
        } catch (ExecutionException | CancellationException failed) {
            return null;
        }
    }

    private byte[] fromAbove(BlobRef blob) throws InterruptedException {
        List<Disk> above = disks.directory().live().stream()
                .filter(disk -> disk.id() < ownDisk)
                .sorted(Comparator.comparingInt(Disk::id))
                .toList();
        int parent = above.size() / FAN_OUT - 1;
        if (parent >= 0) {
            // The second choice is one of the top level, which depends on nobody but the holders.
            for (int position : List.of(parent, (parent + 1) % FAN_OUT)) {
                byte[] content = from(above.get(position), blob);
                if (content != null) {
                    return content;
                }
            }
        }
        return new Get(disks, blob).await();
    }

    private byte @Nullable [] from(Disk relay, BlobRef blob) throws InterruptedException {
        byte[] content = new byte[blob.size()];
        for (int offset : Content.offsets(blob.size())) {
            if (!(ask(relay, new BlobRequest.Relay(blob, offset)) instanceof BlobAnswer.Piece(byte[] piece))) {
                return null;
            }
            System.arraycopy(piece, 0, content, offset, piece.length);
        }
        return Sha256.of(content).equals(blob.sha256()) ? content : null;
    }

    /** Stops waiting for a parent as soon as it is suspected. */
    private BlobAnswer ask(Disk relay, BlobRequest request) throws InterruptedException {
        Duration timeout = PARENT_TIMEOUT.plus(
                TIMEOUT_PER_NODE.multipliedBy(disks.directory().live().size()));
        CompletableFuture<BlobAnswer> answer = disks.ask(relay, request, timeout);
        while (disks.isLive(relay.id())) {
            try {
                return answer.get(LOOK_MS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException waiting) {
                // The parent may still be waiting for its own.
            } catch (ExecutionException failed) {
                break;
            }
        }
        return new BlobAnswer.Silence();
    }
}
