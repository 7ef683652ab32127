package idem.engine.host;

import idem.engine.shard.Shard;

/**
 * Counts a shard's part of the node's {@link UncommittedBytes}, and pauses its objects while the node lacks room or the shard has too
 * many tasks or unstored chunks. The worker that has the shard calls it, but any thread may ask what the shard waits for.
 */
final class Throttle {
    private final UncommittedBytes backlog;
    private final UncommittedBytes.Share share;
    private final ShardRunner.Overseer overseer;
    private long backlogBytes;
    private boolean awaitsOwnWork;
    private volatile boolean paused;
    private volatile boolean delaysCheckpoint;

    Throttle(UncommittedBytes backlog, ShardRunner.Overseer overseer) {
        this.backlog = backlog;
        share = backlog.new Share();
        this.overseer = overseer;
    }

    boolean isPaused() {
        return paused;
    }

    /** Says whether a checkpoint is due, and waits for shorter queues, or until the node has room for its image. */
    boolean delaysCheckpoint() {
        return delaysCheckpoint;
    }

    void account(Shard running) {
        long bytes = running.backlogBytes();
        share.set(bytes, running.queuedBytes(), running.unstoredBytes());
        if (bytes != backlogBytes) {
            overseer.backlogChanged();
            backlogBytes = bytes;
        }
    }

    /** Decides whether the objects may run in this turn, and claims room for an image if a checkpoint is due. */
    void review(Shard running) {
        boolean awaitsQueues = running.isCheckpointDue() && running.awaitsShortQueues() && !share.lacksRoom();
        boolean awaitsRoomForImage =
                running.isCheckpointDue() && !awaitsQueues && !share.claimImage(running.expectedImageBytes());
        delaysCheckpoint = awaitsQueues || awaitsRoomForImage;
        // Whatever it sends to those that have taken theirs, its own checkpoint will have to hold.
        boolean lacksRoom = share.lacksRoom() || (awaitsRoomForImage && backlog.isHalfFull());
        running.setLacksRoom(lacksRoom);
        running.setSpareQueueBytes(backlog.spareQueueBytes());
        awaitsOwnWork = running.isCrowded();
        paused = lacksRoom || awaitsOwnWork;
        if (awaitsOwnWork || !running.hasAwakeObjects()) {
            share.stopWaiting();
        } else if (lacksRoom) {
            share.startWaiting();
        }
    }

    /** Gives up the shard's place among those that wait for room. */
    void stopWaiting() {
        share.stopWaiting();
    }

    /** Ends a wait for tasks or chunks if enough of them have finished, and says whether it did. */
    boolean stopAwaitingOwnWork(Shard running) {
        if (!awaitsOwnWork || running.isCrowded()) {
            return false;
        }
        awaitsOwnWork = false;
        return true;
    }

    /** Gives back all that a discarded shard had taken. */
    void release() {
        share.set(0, 0, 0);
        share.stopWaiting();
    }
}
