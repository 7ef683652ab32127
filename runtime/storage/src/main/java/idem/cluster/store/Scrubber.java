package idem.cluster.store;

import idem.cluster.time.Loop;
import idem.cluster.time.Tasks;
import idem.cluster.transport.DistinctLog;
import idem.engine.errors.Errors;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;

/** Slowly reads a disk's durable blobs and drops the corrupt ones. The leader's next scan then misses and repairs them. */
final class Scrubber {
    static final Duration BETWEEN_PASSES = Duration.ofMinutes(1);
    /** Resting this many times as long as a check took keeps scrubbing to about 2% of a thread. */
    static final int REST_FACTOR = 50;
    /** A disk is at its most suspect just after a restart. */
    private static final int FIRST_REST_FACTOR = 5;

    private final Operation<Void> operation;
    private final Volume volume;
    private final Loop loop;
    private final DistinctLog log = new DistinctLog();

    /** Begins at once, and goes on until the operation is cancelled. */
    Scrubber(Operation<Void> operation, Volume volume, Loop loop) {
        this.operation = operation;
        this.volume = volume;
        this.loop = loop;
        pass(FIRST_REST_FACTOR);
    }

    static Duration restAfter(long tookNs, int restFactor) {
        return Duration.ofNanos(restFactor * Math.min(tookNs, 1_000_000_000));
    }

    private void pass(int restFactor) {
        CompletableFuture<List<DurableCopy>> listed = Tasks.call(this::list, volume.io())
                .exceptionally(e -> {
                    log.report("a check of this node's blobs was cut short: " + e);
                    return List.of();
                });
        operation.when(listed, copies -> {
            // In a fixed order, a node that is restarted often would never get to the last ones.
            List<DurableCopy> shuffled = new ArrayList<>(copies);
            Collections.shuffle(shuffled, loop.random());
            checkNext(shuffled.iterator(), restFactor);
        });
    }

    private List<DurableCopy> list() throws IOException {
        volume.dropAbandonedUploads();
        return volume.stock().durable();
    }

    private void checkNext(Iterator<DurableCopy> copies, int restFactor) {
        if (!copies.hasNext()) {
            operation.after(BETWEEN_PASSES, () -> pass(REST_FACTOR));
            return;
        }
        DurableCopy copy = copies.next();
        operation.when(
                Tasks.call(() -> verify(copy), volume.io()).exceptionally(failure -> {
                    if (!(failure instanceof RejectedExecutionException)) {
                        Errors.report("the check of a blob", failure);
                    }
                    return 0L;
                }),
                tookNs -> operation.after(restAfter(tookNs, restFactor), () -> checkNext(copies, restFactor)));
    }

    /** Returns how long it took. */
    private long verify(DurableCopy copy) {
        long startNs = loop.nanoTime();
        try {
            volume.verify(copy.sha256());
        } catch (IOException e) {
            log.report("a blob could not be read; check this node's disk: " + e.getMessage());
        }
        return loop.nanoTime() - startNs;
    }
}
