package idem.cluster.ledger;

/**
 * How much is known of a run for certain. A sound control group never knows less than a disk.
 *
 * @param results how many are confirmed
 * @param stopped whether its end is known, with every result up to it
 */
public record Extent(int results, boolean stopped) {
    public boolean exceeds(Extent other) {
        return results > other.results || (stopped && !other.stopped);
    }
}
