package idem.cluster.store;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a disk can answer. */
public sealed interface BlobAnswer {
    record Done() implements BlobAnswer {}

    record Piece(byte[] bytes) implements BlobAnswer {}

    /** The disk that was asked for is here, and has no copy. */
    record Missing() implements BlobAnswer {}

    record Unwritable(String why) implements BlobAnswer {}

    record Held(List<String> hashes) implements BlobAnswer {}

    /**
     * Lists a disk's contents, or a page of them.
     *
     * @param doubted those of the durable copies that gave an error when they were last read, or are not known to be synced
     * @param repairedLayers those of them that were made by {@link BlobRequest.ReplicateLayer}
     * @param nowMs on the clock that stamped the copies
     * @param last the hash after which the next page begins, or null if there is none
     * @param wantsRoom whether the disk is full, and can hold no run that the cluster has forgotten
     * @param expired if it can hold no such run, the copies that its index does not name, and that are old if the time before its node began is counted
     */
    record Stock(
            List<DurableCopy> durable,
            Set<String> doubted,
            Set<String> repairedLayers,
            List<Long> checkpointedRuns,
            long nowMs,
            @Nullable String last,
            boolean wantsRoom,
            Set<String> expired)
            implements BlobAnswer {
        public Stock(
                List<DurableCopy> durable,
                Set<String> doubted,
                Set<String> repairedLayers,
                List<Long> checkpointedRuns,
                long nowMs,
                @Nullable String last) {
            this(durable, doubted, repairedLayers, checkpointedRuns, nowMs, last, false, Set.of());
        }

        Stock ofReconciledDisk(boolean isFull, Set<String> old) {
            return new Stock(durable, doubted, repairedLayers, checkpointedRuns, nowMs, last, isFull, old);
        }
    }

    /** Stands in for an answer that did not come, and says nothing about what the disk holds. */
    record Silence() implements BlobAnswer {}

    /** The disk works, but lacks the room that it was asked to keep. */
    record Declined() implements BlobAnswer {}
}
