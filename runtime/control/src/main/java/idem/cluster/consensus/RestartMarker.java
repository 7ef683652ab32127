package idem.cluster.consensus;

import idem.cluster.ledger.LeaderHistory;
import idem.cluster.protocol.CommitWatermark;
import idem.verifier.stored.Tag;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a node leaves in its machine's memory for its next process. No restore of a disk takes that back, so it is either
 * the latest or gone.
 *
 * @param mark one that the disk has synced under the latest leader
 * @param lineage the leaders up to that one
 */
public record RestartMarker(
        @Tag(1) ReconfigurationMarker growth,
        @Tag(2) @Nullable CommitWatermark mark,
        @Tag(3) @Nullable LeaderHistory lineage) {
    public static final RestartMarker NONE = new RestartMarker(ReconfigurationMarker.NONE);

    public RestartMarker(ReconfigurationMarker growth) {
        this(growth, null, null);
    }

    public RestartMarker with(ReconfigurationMarker next) {
        return new RestartMarker(next, mark, lineage);
    }

    /** Returns its mark, if the history up to that is sure to have passed through an earlier one. */
    Optional<CommitWatermark> markAfter(CommitWatermark earlier) {
        return Optional.ofNullable(mark)
                .filter(later -> lineage != null
                        && earlier.draw() != 0
                        && lineage.includes(earlier.draw(), earlier.version(), later.version()));
    }
}
