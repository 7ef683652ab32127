package idem.engine.coordinator;

import idem.engine.ports.Member;
import idem.engine.run.ExecutionState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Counts how often a run has had to be dealt out again for filling a node, or has restarted one. A full node is often suspected, and then each
 * deal is among other nodes than the last, and seems to deserve a try. But what follows from any other absence is <em>excused</em>, and does not count.
 */
final class HeapOverflows {
    private static final int MOST_DEALS = 2;

    /** A run that has got this far since its last deal is not one that fits nowhere. */
    static final int EPOCHS_TO_FORGIVE = 16;

    /** After one the run may have been a bystander, and after two it may still fit elsewhere, if it has ever made a checkpoint. */
    private static final int MOST_RESTARTED_NODES = 2;

    /** The disks whose nodes tell of a restart, with the commit at which each last did. */
    private final Map<Integer, Integer> restartedDisks = new HashMap<>();

    private final Set<Integer> restartedNodes = new HashSet<>();
    private final Set<Integer> forgivenNodes = new HashSet<>();

    /** The latest epoch in which each disk's node was out of reach. */
    private final Map<Integer, Integer> missedInByDisk = new HashMap<>();

    /** The disks whose nodes may be out of reach only because the run has filled them. */
    private final Set<Integer> filledDisks = new HashSet<>();

    /** The latest epoch in which a node was away on purpose, or -1. */
    private int leaveTakenIn = -1;

    /** The epoch that the last deal was to open. */
    private int dealtIn;

    private int deals;

    /** Hears which nodes the run can't have in an epoch. */
    void see(int epoch, List<Member> away) {
        for (Member member : away) {
            if (isOnLeave(member)) {
                leaveTakenIn = epoch;
            } else {
                missedInByDisk.put(member.disk(), epoch);
            }
        }
    }

    /** Says whether any of the nodes that are {@code away} is so for another reason than the run. */
    boolean isAnyExcusing(List<Member> away) {
        return away.stream().anyMatch(member -> isOnLeave(member) || !filledDisks.contains(member.disk()));
    }

    /** Says whether any has been since the last deal. */
    boolean isExcused() {
        return leaveTakenIn >= dealtIn
                || missedInByDisk.entrySet().stream()
                        .anyMatch(missed -> missed.getValue() >= dealtIn && !filledDisks.contains(missed.getKey()));
    }

    /** Says whether a host that knew no later than {@code epoch} tells of a placement that has been given up since. */
    boolean isAnswered(int epoch) {
        return epoch < dealtIn;
    }

    /** Hears that the run filled a disk's node in an epoch. If that node has been missed since, it is taken to have been for that. */
    void hearOfFilling(ExecutionState execution, int disk, int epoch) {
        forgiveProgress(execution);
        if (missedInByDisk.getOrDefault(disk, -1) >= epoch || !isExcused()) {
            filledDisks.add(disk);
        }
    }

    /** Hears how often a node has restarted, and says whether the run may go on. */
    boolean allowsRestarts(ExecutionState execution, Member member, int times) {
        forgiveProgress(execution);
        filledDisks.add(member.disk());
        restartedNodes.add(member.node());
        restartedDisks.values().removeIf(toldAt -> execution.committed() > toldAt + EPOCHS_TO_FORGIVE);
        restartedDisks.put(member.disk(), execution.committed());
        return times == 1 && restartedDisks.size() <= (execution.committed() > 0 ? MOST_RESTARTED_NODES : 1);
    }

    /** Says whether the restarts that a node tells of were excused. */
    boolean hasForgiven(int node) {
        return forgivenNodes.contains(node);
    }

    /** Says whether another deal may be tried. One that has not taken effect may be proposed again. */
    boolean allowsDeal(ExecutionState execution) {
        return deals < MOST_DEALS || execution.epoch() < dealtIn || isExcused();
    }

    void countDeal(ExecutionState execution) {
        if (isExcused()) {
            forgivenNodes.addAll(restartedNodes);
            restartedNodes.clear();
            restartedDisks.clear();
        } else if (execution.epoch() >= dealtIn) {
            deals++;
        }
        dealtIn = execution.epoch() + 1;
    }

    private void forgiveProgress(ExecutionState execution) {
        if (deals > 0 && execution.committed() > dealtIn + EPOCHS_TO_FORGIVE) {
            deals = 0;
            filledDisks.clear();
        }
    }

    private static boolean isOnLeave(Member member) {
        return member.draining() || member.isVacancy();
    }
}
