package idem.engine.run;

import java.util.List;

/**
 * Why a run stands still until some nodes return.
 *
 * @param disks those of the nodes, as far as they are known
 */
public record Holdup(Lack lack, List<Integer> disks) {
    public enum Lack {
        /** Every copy of a checkpoint is out of reach. In the end the run starts again without it. */
        CHECKPOINT,
        /** The run has filled the nodes that are left. */
        ROOM
    }
}
