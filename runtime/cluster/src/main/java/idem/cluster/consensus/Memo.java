package idem.cluster.consensus;

import idem.verifier.stored.Tag;

/**
 * What a node leaves in its machine's memory for its next process. No restore of a disk takes that back, so it is either
 * the latest or gone.
 */
public record Memo(@Tag(1) Growth growth) {
    public static final Memo NONE = new Memo(Growth.NONE);
}
