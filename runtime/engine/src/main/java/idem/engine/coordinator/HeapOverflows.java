package idem.engine.coordinator;

import idem.engine.run.ExecutionState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Counts how often a run has had to be dealt out again for filling a node, or has restarted one. A full node is often suspected, and then each
 * deal is among other nodes than the last, and seems to deserve a try.
 */
final class HeapOverflows {
    private static final int MOST_DEALS = 2;

    /** A run that has got this far since its last deal is not one that fits nowhere. */
    private static final int EPOCHS_TO_FORGIVE = 16;

    /** After one the run may have been a bystander, and after two it may still fit elsewhere, if it has ever made a checkpoint. */
    private static final int MOST_RESTARTED_NODES = 2;

    /** The disks whose nodes tell of a restart, with the commit at which each last did. */
    private final Map<Integer, Integer> restartedDisks = new HashMap<>();

    private final Set<Integer> disks = new HashSet<>();

    /** The epoch that the last deal was to open. */
    private int dealtIn;

    private int deals;

    /** Says whether a host that knew no later than {@code epoch} tells of a placement that has been given up since. */
    boolean isAnswered(int epoch) {
        return epoch < dealtIn;
    }

    /** Hears how often a disk's node has restarted, and says whether the run may go on. */
    boolean allowsRestarts(ExecutionState execution, int disk, int times) {
        restartedDisks.values().removeIf(toldAt -> execution.committed() > toldAt + EPOCHS_TO_FORGIVE);
        restartedDisks.put(disk, execution.committed());
        return times == 1 && restartedDisks.size() <= (execution.committed() > 0 ? MOST_RESTARTED_NODES : 1);
    }

    /**
     * Hears that the nodes of some disks are {@code full}, and says whether another deal may be tried. It does not count against
     * the run while nodes are {@code away} that the run has not filled.
     */
    boolean allowsDeal(ExecutionState execution, Set<Integer> full, Set<Integer> away) {
        if (execution.committed() > dealtIn + EPOCHS_TO_FORGIVE) {
            deals = 0;
            disks.clear();
        }
        disks.addAll(full);
        if (execution.epoch() >= dealtIn && disks.containsAll(away)) {
            deals++;
        }
        dealtIn = execution.epoch() + 1;
        return deals <= MOST_DEALS;
    }
}
