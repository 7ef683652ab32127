package idem.cluster.ledger;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * As much of a disk's record of a run as says whether a hold keeps it.
 *
 * @param booking null if the disk knows the run only by its results
 */
public record KnownRun(
        String identity, Lifecycle lifecycle, @Nullable RunOptions booking) {
    public static KnownRun of(RunListing run) {
        return new KnownRun(
                run.identity(),
                run.lifecycle(),
                run.origin() == null ? null : run.origin().booking());
    }

    /** Finds the identity of its twin, or of the run whose twin it is. */
    Optional<String> partnerAmong(List<KnownRun> runs) {
        return runs.stream()
                .filter(other -> confirms(other) || other.confirms(this))
                .map(KnownRun::identity)
                .findFirst();
    }

    private boolean confirms(KnownRun other) {
        return booking != null && booking.checks().twinOf().equals(other.identity);
    }
}
