package idem.engine.run;

import java.util.List;

/**
 * Why a run stands still or repeats its work until some nodes return, or saves nothing.
 *
 * @param disks those of the nodes, as far as they are known
 */
public record BlockedReason(Lack lack, List<Integer> disks) {
    public enum Lack {
        /** Every copy of the program, or of the state that it starts from, is out of reach. The run fails if they are gone. */
        INITIAL_STATE,
        /** Every copy of a checkpoint is out of reach. The run soon computes it again, and goes on from it if it is back first. */
        CHECKPOINT,
        /** The run has filled the nodes that are left. */
        ROOM,
        /** Its objects run, but their results have long been waiting for replays to be compared. */
        AGREEMENT
    }
}
