package idem.cluster.ledger;

import idem.verifier.stored.Tag;
import org.jspecify.annotations.Nullable;

/**
 * The next part of a run's record, on its way from the ledger to a disk's index.
 *
 * @param from how much of the run the index must hold already, for this to bring it up to {@code to}
 * @param doubt set only in the records that a disk writes for itself, about the listing's unconfirmed results
 * @param tombstones likewise
 */
public record IndexUpdate(
        @Tag(1) RunListing listing,
        @Tag(2) Position from,
        @Tag(3) Position to,
        @Tag(4) @Nullable Doubt doubt,
        @Tag(30) @Nullable Tombstones tombstones) {
    /** Keeps any message that lists results small enough to hold up nothing else on its way. */
    public static final int MOST_RESULTS = 1000;

    /**
     * How much of a run an index holds.
     *
     * @param digest of the run's number and those results, since a recovery or a restore may list them anew
     */
    public record Position(
            @Tag(1) int results, @Tag(2) int digest, @Tag(3) boolean stopped) {
        public static final Position START = new Position(0, 0, false);
    }

    public enum Doubt {

        /** A recovery has left them out. */
        @Tag(2)
        DISPUTED,

        /** They stand for the blobs that a lost part of the index may have named. */
        @Tag(3)
        UNNAMED
    }

    public IndexUpdate(RunListing listing, Position from, Position to) {
        this(listing, from, to, null, null);
    }

    /** Makes a record that casts doubt on some results, and moves no position. */
    public static IndexUpdate doubting(RunListing listing, Doubt doubt) {
        return new IndexUpdate(listing, Position.START, Position.START, doubt, null);
    }
}
