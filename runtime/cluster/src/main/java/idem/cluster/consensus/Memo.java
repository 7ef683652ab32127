package idem.cluster.consensus;

/**
 * What a node leaves in its machine's memory for its next process. No restore of a disk takes that back, so it is either
 * the latest or gone.
 */
public record Memo(Growth growth) {
    public static final Memo NONE = new Memo(Growth.NONE);
}
