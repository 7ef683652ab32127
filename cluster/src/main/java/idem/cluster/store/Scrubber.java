package idem.cluster.store;

import idem.cluster.net.DistinctLog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Slowly reads a disk's lasting blobs and drops the corrupt ones. The leader's next survey then misses and repairs them. */
final class Scrubber implements Runnable {
    static final Duration BETWEEN_PASSES = Duration.ofMinutes(1);
    /** Resting this many times as long as a check took keeps scrubbing to about 2% of a thread. */
    static final int REST_FACTOR = 50;
    /** A disk is at its most suspect just after a restart. */
    private static final int FIRST_REST_FACTOR = 5;

    private final BlobFolder folder;
    private final DistinctLog log = new DistinctLog();

    Scrubber(BlobFolder folder) {
        this.folder = folder;
    }

    /** Runs until it is interrupted. */
    @Override
    public void run() {
        try {
            for (int restFactor = FIRST_REST_FACTOR; ; restFactor = REST_FACTOR) {
                pass(restFactor);
                Thread.sleep(BETWEEN_PASSES);
            }
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
        }
    }

    static void restAfter(long startNs, int restFactor) throws InterruptedException {
        Thread.sleep(Duration.ofNanos(restFactor * Math.min(System.nanoTime() - startNs, 1_000_000_000)));
    }

    private void pass(int restFactor) throws InterruptedException {
        try {
            folder.dropAbandonedUploads();
            // In a fixed order, a node that is restarted often would never get to the last ones.
            List<LastingCopy> copies = new ArrayList<>(folder.stock().lasting());
            Collections.shuffle(copies);
            for (LastingCopy copy : copies) {
                long startNs = System.nanoTime();
                verify(copy);
                restAfter(startNs, restFactor);
            }
        } catch (IOException e) {
            log.report("a check of this node's blobs was cut short: " + e);
        }
    }

    private void verify(LastingCopy copy) {
        try {
            folder.verify(copy.sha256());
        } catch (IOException e) {
            log.report("a blob could not be read; check this node's disk: " + e.getMessage());
        }
    }
}
