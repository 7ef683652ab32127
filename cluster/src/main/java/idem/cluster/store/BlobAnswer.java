package idem.cluster.store;

import java.util.List;

/** What a disk can answer. */
public sealed interface BlobAnswer {
    record Done() implements BlobAnswer {}

    record Piece(byte[] bytes) implements BlobAnswer {}

    /** The disk that was asked for is here, and has no copy. */
    record Missing() implements BlobAnswer {}

    record Unwritable(String why) implements BlobAnswer {}

    /** Lists a disk's contents. {@code nowMs} is on the clock that stamped the copies. */
    record Stock(List<LastingCopy> lasting, List<Long> checkpointedRuns, long nowMs) implements BlobAnswer {}

    /** Stands in for an answer that did not come, and says nothing about what the disk holds. */
    record Silence() implements BlobAnswer {}
}
