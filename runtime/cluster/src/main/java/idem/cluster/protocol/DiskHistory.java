package idem.cluster.protocol;

import idem.cluster.ledger.Lineage;
import idem.verifier.stored.Tag;
import java.util.Collections;
import java.util.Map;
import java.util.Set;

/**
 * Which history a disk is of, or was when it left one.
 *
 * @param draws of all the leaders up to its mark, or none if they are not known
 * @param halted whether a seat's log shows that it met another
 * @param reached where its mark is
 * @param lastVersions the last version of the ledger that each earlier leader wrote, by its draw, as far as that is known
 * @param ends how many results each run had, by its identity, of those that the disk knows to have stopped in this history
 */
public record DiskHistory(
        @Tag(1) Set<Long> draws,
        @Tag(2) boolean halted,
        @Tag(3) Lineage.Point reached,
        @Tag(4) Map<Long, Long> lastVersions,
        @Tag(5) Map<String, Integer> ends) {
    public static final DiskHistory UNKNOWN = new DiskHistory(Set.of(), false, Lineage.Point.START, Map.of(), Map.of());

    /** Different eras share no leader, and one that merely lags has no leader or version of its own. */
    public boolean hasPartedFrom(DiskHistory other) {
        return outlasts(other)
                || other.outlasts(this)
                || (!Collections.disjoint(draws, other.draws)
                        && !draws.containsAll(other.draws)
                        && !other.draws.containsAll(draws));
    }

    /** Says whether one of the two is sure to have led up to the other. */
    public boolean isInLineWith(DiskHistory other) {
        return leadsUpTo(other) || other.leadsUpTo(this);
    }

    /** Says whether this one's leader went on past the point at which another took over in the other. */
    private boolean outlasts(DiskHistory other) {
        return reached.version() > other.lastVersions.getOrDefault(reached.draw(), Long.MAX_VALUE);
    }

    private boolean leadsUpTo(DiskHistory other) {
        long last = reached.draw() == other.reached.draw()
                ? other.reached.version()
                : other.lastVersions.getOrDefault(reached.draw(), 0L);
        return !draws.isEmpty() && other.draws.containsAll(draws) && reached.version() <= last;
    }
}
