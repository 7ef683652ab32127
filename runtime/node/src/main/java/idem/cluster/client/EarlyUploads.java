package idem.cluster.client;

import idem.cluster.store.BlobClient;
import idem.verifier.input.RunInput;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Stores the input of a client's first submission while its wiring is still running. It is thread-safe. */
final class EarlyUploads {
    private final BlobClient blobs;
    private @Nullable Uploads begun;
    private boolean isOver;

    EarlyUploads(BlobClient blobs) {
        this.blobs = blobs;
    }

    /** It blocks, and keeps what has been stored from being collected meanwhile. */
    void storeUntilTaken(BlockingQueue<RunInput> files) throws InterruptedException {
        for (boolean isWanted = true; isWanted; ) {
            isWanted = store(files.poll(1, TimeUnit.SECONDS));
        }
    }

    /** Returns the uploads of a submission, with any that have begun. The caller must close them. */
    synchronized Uploads take() {
        return end().orElseGet(() -> new Uploads(blobs));
    }

    /** Stops what no submission has taken, and returns its hashes. */
    synchronized Optional<List<String>> giveUp() {
        return end().map(Uploads::giveUp);
    }

    private synchronized boolean store(@Nullable RunInput files) {
        if (!isOver && files != null) {
            begun = begun == null ? new Uploads(blobs) : begun;
            begun.input().add(files);
        }
        if (begun != null) {
            begun.holdIfDue();
        }
        return !isOver;
    }

    private Optional<Uploads> end() {
        Optional<Uploads> uploads = Optional.ofNullable(begun);
        begun = null;
        isOver = true;
        return uploads;
    }
}
