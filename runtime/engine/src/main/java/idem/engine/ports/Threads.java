package idem.engine.ports;

import java.util.concurrent.Executor;

/** The threads on which one run's shards take turns, perhaps with those of other runs. Nothing here blocks. */
public interface Threads extends Executor {
    /** Says whether a task that could go on should give its thread back now. */
    boolean areWanted();

    /** Says the same, but leaves out this run's own tasks if it can tell them apart. */
    default boolean areWantedByOthers() {
        return areWanted();
    }

    /** Says whether a thread that this run is not using may be running another. If not, it has only yet to wake. */
    default boolean mayServeOthers() {
        return true;
    }

    /** Says whether the run is about to be stopped here for lack of memory, so that what its tasks are doing is in vain. */
    default boolean areStarved() {
        return false;
    }

    /** Says whether one of the node's threads is still at work for a host that has been closed, whichever run's that was. */
    default boolean hasStragglers() {
        return false;
    }

    /** Counts the bytes that the calling thread has allocated so far, if that is known. */
    default long allocatedByThisThread() {
        return 0;
    }

    /** Says whether a run that has lately used little is waiting, so that even a slice should be cut short. */
    default boolean areUrgentlyWanted() {
        return false;
    }
}
