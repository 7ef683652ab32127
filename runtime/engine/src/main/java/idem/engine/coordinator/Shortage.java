package idem.engine.coordinator;

import idem.engine.coordinator.Rivals.Company;
import idem.engine.protocol.Report.OutOfMemory.Strain;

/**
 * What is known when a run has filled a node. Its {@link #remedy} is the one place that finds that a run does not fit: only once the run
 * has been tried alone, with its whole plan, with no spare room taken, beside no stopped thread, and placed as it would be on all the nodes that
 * may return. See journal/one-decision-that-a-run-does-not-fit.md.
 *
 * @param expectsNodes whether some nodes are out of reach, and so may be back at any moment
 * @param skipsObjects whether it runs a smaller plan or a probe, whose loads are not those of the program
 */
record Shortage(Strain strain, Relief relief, Company company, boolean expectsNodes, boolean skipsObjects) {
    /** What another placement could do for the node. */
    enum Relief {
        /** It has none of the run's shards. */
        NEEDLESS,
        /** A deal among the nodes that are here would give it others. */
        AT_HAND,
        /** Only a deal that has the nodes that are away or draining would. */
        AWAITED,
        NONE
    }

    enum Remedy {
        /** The run goes on as it is. */
        DISREGARD,
        /** The node's shards start there again, once the stopped threads have left. */
        RESTART_IN_PLACE,
        /** All shards are placed anew, and the node takes no spare room from then on. */
        ECONOMIZE,
        /** All shards are placed anew, and may fill the heaps as far as any run's may. */
        DEAL_TO_THE_BRIM,
        /** All shards are placed anew. */
        DEAL,
        /** The run stands still until nodes come, or those that are away are removed. */
        WAIT,
        /** The queue ends this attempt, and decides which runs go on. */
        MAKE_ROOM,
        /** The run starts again with the plan that would follow any other failure. */
        STOP_SKIPPING,
        FAIL
    }

    /** The first row that applies decides. */
    Remedy remedy() {
        if (relief == Relief.NEEDLESS) {
            return Remedy.DISREGARD;
        }
        return switch (strain) {
            // Other runs may go on leaving such threads behind, so beside those this could be tried without end.
            case STOPPED_THREAD -> company == Company.PRESENT ? forFullHeap() : Remedy.RESTART_IN_PLACE;
            case SPARE_ROOM -> Remedy.ECONOMIZE;
            case SHELTER -> forFullShelter();
            case NONE -> forFullHeap();
        };
    }

    /** The heap was not full, so this shows nothing against the run, and is no reason to disturb others. */
    private Remedy forFullShelter() {
        if (!expectsNodes || relief == Relief.NONE) {
            return Remedy.DEAL_TO_THE_BRIM;
        } else if (relief == Relief.AT_HAND) {
            return Remedy.DEAL;
        }
        return company == Company.GONE ? Remedy.MAKE_ROOM : Remedy.WAIT;
    }

    private Remedy forFullHeap() {
        if (relief == Relief.AT_HAND) {
            return Remedy.DEAL;
        } else if (company != Company.NONE) {
            return Remedy.MAKE_ROOM;
        } else if (skipsObjects) {
            return Remedy.STOP_SKIPPING;
        }
        return relief == Relief.AWAITED ? Remedy.WAIT : Remedy.FAIL;
    }
}
