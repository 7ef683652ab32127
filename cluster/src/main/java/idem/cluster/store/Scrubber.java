package idem.cluster.store;

import idem.cluster.net.DistinctLog;
import java.io.IOException;
import java.time.Duration;

/** Slowly reads a disk's lasting blobs and drops the corrupt ones. The leader's next survey then misses and repairs them. */
final class Scrubber implements Runnable {
    private static final Duration BETWEEN_PASSES = Duration.ofMinutes(1);
    /** Resting this many times as long as a check took keeps scrubbing to about 2% of a thread. */
    private static final int REST_FACTOR = 50;

    private final BlobFolder folder;
    private final DistinctLog log = new DistinctLog();

    Scrubber(BlobFolder folder) {
        this.folder = folder;
    }

    /** Runs until it is interrupted. */
    @Override
    public void run() {
        try {
            while (true) {
                pass();
                Thread.sleep(BETWEEN_PASSES);
            }
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
        }
    }

    private void pass() throws InterruptedException {
        try {
            folder.dropAbandonedUploads();
            for (LastingCopy copy : folder.stock().lasting()) {
                long startNs = System.nanoTime();
                verify(copy);
                Thread.sleep(Duration.ofNanos(REST_FACTOR * Math.min(System.nanoTime() - startNs, 1_000_000_000)));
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
