package idem.cluster.protocol;

import idem.cluster.ledger.Origin;
import idem.cluster.ledger.Reuse;
import java.util.List;
import java.util.Optional;

/**
 * What a run's hosts are to do with remembered tasks.
 *
 * @param sources see {@link Reuse#sources}
 * @param rechecks whether some hits are computed all the same
 */
public record CacheUse(boolean remembers, List<String> sources, boolean rechecks) {
    /** Is empty if they are to do nothing. */
    public static Optional<CacheUse> of(Origin origin) {
        Reuse reuse = origin.booking().reuse();
        return reuse.remembers() || reuse.isGranted()
                ? Optional.of(new CacheUse(
                        reuse.remembers(), reuse.sources(), origin.checks().spot()))
                : Optional.empty();
    }
}
