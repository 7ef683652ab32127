package idem.cluster.store;

import idem.cluster.time.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * Bounds the bytes of checkpoints that are on their way to one disk. It belongs to the store's loop.
 *
 * <p>All nodes upload at once, and whatever they have sent waits in the network's queues, ahead of the requests that their
 * run is waiting for. So the window widens only while pieces take little longer than the quickest did.
 */
final class UploadWindow {
    /** Smaller pieces would cost more in answers than they saved in waiting. */
    static final int LEAST_BYTES = 256 << 10;

    private static final int MOST_BYTES = 8 * BlobRequest.PIECE_BYTES;
    private static final long MOST_QUEUEING_NS = TimeUnit.MILLISECONDS.toNanos(10);
    /** A piece that takes longer has probably arrived, and waits for a slow sync, which the next need not wait for too. */
    static final Duration MOST_HOLD = Duration.ofMillis(150);

    private final Loop loop;
    private final Queue<IntFunction<CompletableFuture<BlobAnswer>>> waiting = new ArrayDeque<>();
    private final int leastWidthBytes;
    private int widthBytes;
    private int usedBytes;
    private long quickestNs = Long.MAX_VALUE;

    /** A node of many {@code cores} has a wider link and more to store, and its run's own bytes keep pieces from being quick. */
    UploadWindow(Loop loop, int cores) {
        this.loop = loop;
        leastWidthBytes = Math.clamp((long) LEAST_BYTES * cores, LEAST_BYTES, MOST_BYTES);
        widthBytes = leastWidthBytes;
    }

    /** Queues a sender, which is told the most bytes that its piece may have, and returns the disk's answer. */
    void enter(IntFunction<CompletableFuture<BlobAnswer>> sender) {
        waiting.add(sender);
        admit();
    }

    private void admit() {
        while (!waiting.isEmpty() && widthBytes - usedBytes >= LEAST_BYTES) {
            int bytes = Math.min(widthBytes - usedBytes, BlobRequest.PIECE_BYTES);
            usedBytes += bytes;
            long sentNs = loop.nanoTime();
            // The limit is put on a copy, so that the sender still gets a late answer.
            var _ = loop.limit(waiting.remove().apply(bytes).copy(), MOST_HOLD)
                    .whenCompleteAsync(
                            (answer, _) -> left(bytes, loop.nanoTime() - sentNs, answer instanceof BlobAnswer.Done),
                            loop);
        }
    }

    private void left(int bytes, long tookNs, boolean done) {
        usedBytes -= bytes;
        quickestNs = done ? Math.min(quickestNs, tookNs) : quickestNs;
        boolean quick = done && tookNs - quickestNs < MOST_QUEUEING_NS;
        widthBytes = Math.clamp(quick ? widthBytes + LEAST_BYTES / 4 : widthBytes / 2, leastWidthBytes, MOST_BYTES);
        admit();
    }
}
