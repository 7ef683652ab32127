package idem.cluster.protocol;

import idem.cluster.ledger.Ledger;
import idem.verifier.stored.Tag;
import java.util.Set;

/**
 * How far the group had committed, as a voter has noted apart from its data folder.
 *
 * @param nonces of all the leaders up to the watermark, or none if they are not known
 */
public record NotedProgress(
        @Tag(1) CommitWatermark watermark, @Tag(2) Set<Long> nonces) {
    public static final NotedProgress NONE = new NotedProgress(CommitWatermark.NONE, Set.of());

    /** Says whether a ledger lacks what was noted, and has had no recovery that accepted the loss. */
    public boolean isLostBy(Ledger ledger) {
        return !watermark.isIn(ledger) && !watermark.isSupersededBy(ledger, nonces);
    }
}
