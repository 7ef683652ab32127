package idem.engine.protocol;

import idem.engine.checkpoint.Layer;
import java.util.List;

/**
 * What a shard's successor should have in memory, to start it from. It is the shard's committed checkpoint, or an
 * <em>interim</em> one. That holds every batch that the shard's logs did, so it is what a survivor would be, and needs no
 * other shard's help. The control group never hears of it, and it is of no use after the next commit.
 *
 * @param epoch the one that was open when it was made
 * @param replayNs how much of the work since the commit it spares
 * @param layers oldest first
 * @param contents of the last few layers; the others are on disks, or came with earlier offers
 */
public record StandbyState(
        Id id, int epoch, Purpose purpose, long replayNs, List<Layer> layers, List<byte[]> contents) {
    /** The offers of each incarnation are numbered. */
    public record Id(int shard, int incarnation, int number) {
        /** Numbers one that the coordinator makes for a shard whose node seems to have failed. */
        public static final int BY_COORDINATOR = -1;
    }

    public enum Purpose {
        /** The shard comes only if its node is lost. */
        GUARD,
        /** The shard is about to move there, and runs on meanwhile. */
        MOVE,
        /** The shard has stopped for good, and this holds all that it has done. */
        SEALED
    }

    public boolean moving() {
        return purpose != Purpose.GUARD;
    }

    public boolean isSealed() {
        return purpose == Purpose.SEALED;
    }

    public boolean isInterim() {
        return !layers.isEmpty() && layers.getLast().isInMemory();
    }

    /**
     * Says whether it can stand in for the {@code checkpoint} that the control group names. If that is empty though an
     * epoch has committed, every shard has started afresh, and this may be from before.
     */
    public boolean canReplace(List<Layer> checkpoint, int committed) {
        return isInterim() && epoch > committed && (committed == 0 || !checkpoint.isEmpty());
    }
}
