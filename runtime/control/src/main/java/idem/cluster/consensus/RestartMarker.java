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
 * @param watermark that of the {@link ProgressNote}, or a later one that the disk has synced
 * @param leaderHistory the leaders up to that watermark, once a replica has applied them
 */
public record RestartMarker(
        @Tag(1) ReconfigurationMarker reconfigurationMarker,
        @Tag(2) @Nullable CommitWatermark watermark,
        @Tag(3) @Nullable LeaderHistory leaderHistory) {
    public static final RestartMarker NONE = new RestartMarker(ReconfigurationMarker.NONE);

    public RestartMarker(ReconfigurationMarker reconfigurationMarker) {
        this(reconfigurationMarker, null, null);
    }

    public RestartMarker with(ReconfigurationMarker next) {
        return new RestartMarker(next, watermark, leaderHistory);
    }

    /** Moves the watermark, and drops a leader history that ends with another leader. */
    RestartMarker at(CommitWatermark next) {
        return new RestartMarker(
                reconfigurationMarker,
                next,
                leaderHistory != null && leaderHistory.latestNonce() == next.nonce() ? leaderHistory : null);
    }

    NotedProgress progress() {
        return watermark == null
                ? NotedProgress.NONE
                : new NotedProgress(watermark, leaderHistory == null ? Set.of() : leaderHistory.nonces());
    }

    /** Returns its watermark, if the history up to that is sure to have passed through an earlier one. */
    Optional<CommitWatermark> watermarkAfter(CommitWatermark earlier) {
        return Optional.ofNullable(watermark)
                .filter(later -> leaderHistory != null
                        && earlier.nonce() != 0
                        && leaderHistory.includes(earlier.nonce(), earlier.version(), later.version()));
    }
}
