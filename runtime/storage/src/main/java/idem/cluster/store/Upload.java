package idem.cluster.store;

import idem.engine.ports.BlobRef;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends one blob to one disk, a piece at a time, or has that disk fetch it from another. */
final class Upload {
    enum State {
        SENDING,
        SYNCED,
        UNANSWERED,
        UNWRITABLE,
        STOPPED
    }

    /** A disk that keeps answering others is busy and not dead, and is given this many times the patience. */
    private static final int BUSY_FACTOR = 4;

    private final Disks disks;
    private final Disk disk;
    private final Content content;
    private final long number;
    private final Runnable onEnd;
    private State state = State.SENDING;
    private int sentBytes;
    private boolean queued;
    private boolean accepted;
    private long progressNs;
    private String why = "";

    /**
     * Begins at once. It goes on to its end even if nobody waits for it any more, unless it is stopped.
     *
     * @param source a disk that has the blob, or null to send it from here
     */
    Upload(Disks disks, Disk disk, Content content, @Nullable Disk source, Runnable onEnd) {
        this.disks = disks;
        this.disk = disk;
        this.content = content;
        this.onEnd = onEnd;
        number = disks.loop().random().nextLong();
        progressNs = disks.loop().nanoTime();
        if (source == null) {
            sendNext();
        } else {
            copyFrom(source);
        }
    }

    Disk disk() {
        return disk;
    }

    State state() {
        return state;
    }

    /** Says whether the disk's latest answer was that it had stored a piece. */
    boolean isAccepted() {
        return accepted;
    }

    /** Says why the disk is unwritable. */
    String why() {
        return why;
    }

    long idleNs() {
        return disks.loop().nanoTime() - progressNs;
    }

    boolean isStalled(long patienceNs) {
        return state == State.SENDING
                && (disks.silentForNs(disk, progressNs) > patienceNs
                        || (!queued && idleNs() > BUSY_FACTOR * patienceNs));
    }

    /** Leaves what the disk has got so far to be dropped with its epoch. */
    void stop() {
        state = State.STOPPED;
    }

    private void copyFrom(Disk source) {
        sentBytes = content.bytes().length;
        var blob = new BlobRef(content.sha256(), sentBytes, List.of(source.id()));
        var _ = disks.ask(disk, new BlobRequest.Replicate(blob, 0), Repairer.timeToCopy(blob))
                .thenAcceptAsync(this::hear, disks.loop());
    }

    private void sendNext() {
        if (content.retentionClass() instanceof RetentionClass.Checkpoint && disks.pacesCheckpoints()) {
            queued = true;
            disks.uploadWindow(disk).enter(this::send);
        } else {
            var _ = send(BlobRequest.PIECE_BYTES);
        }
    }

    private CompletableFuture<BlobAnswer> send(int mostBytes) {
        queued = false;
        progressNs = disks.loop().nanoTime();
        int offset = sentBytes;
        sentBytes += Math.min(mostBytes, content.bytes().length - offset);
        Duration timeout = Disks.LONG_TIMEOUT.plusNanos(content.syncAllowanceNs());
        return CompletableFuture.completedFuture(content)
                .thenCompose(_ -> disks.ask(disk, content.write(number, offset, mostBytes), timeout))
                .whenCompleteAsync((answer, _) -> hear(answer), disks.loop());
    }

    private void hear(@Nullable BlobAnswer answer) {
        if (state == State.STOPPED) {
            return;
        }
        progressNs = disks.loop().nanoTime();
        accepted = answer instanceof BlobAnswer.Done;
        if (accepted && sentBytes < content.bytes().length) {
            sendNext();
            return;
        }
        if (answer instanceof BlobAnswer.Unwritable(String reason)) {
            why = disk.address() + ": " + reason;
            disks.shun(disk);
            state = State.UNWRITABLE;
        } else {
            state = accepted ? State.SYNCED : State.UNANSWERED;
        }
        onEnd.run();
    }
}
