package idem.cluster.protocol;

import idem.cluster.ledger.RunListing;
import idem.verifier.stored.Tag;
import java.util.Collection;
import java.util.List;

/**
 * What a disk noted as it left a history. That may be before anyone can tell it that there was another.
 *
 * @param unconfirmed the results that it could neither confirm nor rule out, and had not been told what to make of
 */
public record Departure(@Tag(1) DiskHistory history, @Tag(2) List<RunListing> unconfirmed) {
    /** Lists the results whose runs are known to have stopped only in another history, given what other disks knew. */
    public List<RunListing> strandedBy(Collection<DiskHistory> others) {
        return unconfirmed.stream()
                .filter(run -> {
                    List<DiskHistory> ended = others.stream()
                            .filter(other -> other.ends().containsKey(run.identity()))
                            .toList();
                    return !history.ends().containsKey(run.identity())
                            && ended.stream().anyMatch(history::hasPartedFrom)
                            && ended.stream().noneMatch(history::isInLineWith);
                })
                .toList();
    }
}
