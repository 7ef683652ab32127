package idem.cluster.store;

import java.util.concurrent.Semaphore;

/** Sends one blob to one disk, a piece at a time, on its own virtual thread. */
final class Upload implements Runnable {
    enum State {
        SENDING,
        SYNCED,
        UNANSWERED,
        UNWRITABLE
    }

    /** A disk that keeps answering others is busy and not dead, and is given this many times the patience. */
    private static final int BUSY_FACTOR = 4;

    private final Disks disks;
    private final Disk disk;
    private final Content content;
    private final Semaphore ended;
    private volatile State state = State.SENDING;
    private volatile long progressNs = System.nanoTime();
    private volatile String why = "";

    Upload(Disks disks, Disk disk, Content content, Semaphore ended) {
        this.disks = disks;
        this.disk = disk;
        this.content = content;
        this.ended = ended;
    }

    Disk disk() {
        return disk;
    }

    State state() {
        return state;
    }

    /** Says why the disk is unwritable. */
    String why() {
        return why;
    }

    long idleNs() {
        return System.nanoTime() - progressNs;
    }

    boolean isStalled(long patienceNs) {
        return state == State.SENDING
                && (disks.silentForNs(disk, progressNs) > patienceNs || idleNs() > BUSY_FACTOR * patienceNs);
    }

    @Override
    public void run() {
        State end = State.UNANSWERED;
        try {
            end = send();
        } finally {
            progressNs = System.nanoTime();
            state = end;
            ended.release();
        }
    }

    private State send() {
        for (BlobRequest.Write write : content.writes()) {
            BlobAnswer answer = disks.ask(disk, write, Disks.LONG_TIMEOUT.plusNanos(content.syncAllowanceNs()))
                    .join();
            if (answer instanceof BlobAnswer.Unwritable(String reason)) {
                why = disk.address() + ": " + reason;
                disks.shun(disk);
                return State.UNWRITABLE;
            }
            if (!(answer instanceof BlobAnswer.Done)) {
                return State.UNANSWERED;
            }
            progressNs = System.nanoTime();
        }
        return State.SYNCED;
    }
}
