package idem.cluster.ledger;

import idem.engine.run.Fingerprints;

/**
 * How much an index has of a run as the leader lists it. A disk and the leader each add up the digests of these in
 * {@link #GROUPS groups}, and so find out which runs they differ on without listing them all.
 *
 * @param holdChange the latest {@link Lifecycle#holdChangedAtMs}
 */
public record IndexedRun(IndexUpdate.Position position, long holdChange) {
    public static final IndexedRun NONE = new IndexedRun(IndexUpdate.Position.START, 0);

    /** A difference costs a list of one group's runs. */
    public static final int GROUPS = 256;

    public static int groupOf(String identity) {
        return Math.floorMod(identity.hashCode(), GROUPS);
    }

    /** Is 0 for a run of which nothing has come from a leader. */
    public long digest(String identity) {
        return position.equals(IndexUpdate.Position.START)
                ? 0
                : Fingerprints.of(position.results() + " " + position.digest() + " " + position.stopped() + " "
                        + holdChange + " " + identity);
    }
}
