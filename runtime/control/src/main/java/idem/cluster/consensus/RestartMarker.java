package idem.cluster.consensus;

import idem.cluster.ledger.LeaderHistory;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.NotedProgress;
import idem.verifier.stored.Tag;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a node leaves in its machine's memory for its next process. No restore of a disk takes that back, so it is either
 * the latest or gone.
 *
 * @param mark that of the {@link ProgressNote}, or a later one that the disk has synced
 * @param lineage the leaders up to that mark, once a replica has applied them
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

    /** Moves the mark, and drops a lineage that ends with another leader. */
    RestartMarker at(CommitWatermark next) {
        return new RestartMarker(growth, next, lineage != null && lineage.latestDraw() == next.draw() ? lineage : null);
    }

    NotedProgress progress() {
        return mark == null
                ? NotedProgress.NONE
                : new NotedProgress(mark, lineage == null ? Set.of() : lineage.draws());
    }

    /** Returns its mark, if the history up to that is sure to have passed through an earlier one. */
    Optional<CommitWatermark> markAfter(CommitWatermark earlier) {
        return Optional.ofNullable(mark)
                .filter(later -> lineage != null
                        && earlier.draw() != 0
                        && lineage.includes(earlier.draw(), earlier.version(), later.version()));
    }
}
