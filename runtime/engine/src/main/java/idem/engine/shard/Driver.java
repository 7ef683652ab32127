package idem.engine.shard;

import idem.engine.protocol.Report;
import idem.engine.trace.ShardOrigin;

/** Whoever runs a shard. */
public interface Driver {
    /** Runs {@code task} as the shard's thread, later. It may be called from any thread. */
    void post(Runnable task);

    /** Says whether the shard is no longer wanted, so that even an endless loop must be left. */
    boolean isDismissed();

    /** Says whether the shard should give its thread back before its slice is over. */
    boolean isHurried();

    /** Counts the threads of which any one would do for whatever hurries the shard. */
    int interruptibleWorkers();

    /** Says whether its objects may not run until a commit, or its tasks, free memory. */
    boolean isPaused();

    ShardOrigin birth();

    /** The shard's checkpoint of {@code epoch} is stored. */
    void checkpointed(int epoch, Report.Checkpoint checkpoint);

    /** The shard will store no checkpoint of {@code epoch}, which must be abandoned. It can store a later one. */
    void declined(int epoch);

    /** The shard has sent its successor an interim checkpoint. */
    void offered(long bytes, long snapshotNs);

    /** The shard is sending its successor its last image, and must never run, send or take a packet again. */
    void sealed();

    /** The shard is storing a checkpoint, whose image kept it from running for {@code snapshotNs}. */
    void wrote(long imageBytes, long batchBytes, long snapshotNs);

    /** This incarnation of the shard can't go on, and the cause decides whether the run can. If the cause is a {@link ShardCancellation}, nothing is amiss: a smaller plan is given up. */
    void fail(String why, Throwable cause);
}
