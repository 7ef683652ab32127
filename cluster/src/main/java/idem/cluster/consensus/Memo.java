package idem.cluster.consensus;

import java.util.Map;

/**
 * What a node leaves in its machine's memory for its next process. No restore of a disk takes that back, so it is either
 * the latest or gone.
 *
 * @param floors for each seat, by its id, one that covers all that it has promised
 */
public record Memo(Map<String, Fence.Floor> floors, Growth growth) {
    public static final Memo NONE = new Memo(Map.of(), Growth.NONE);
}
