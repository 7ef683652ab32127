package idem.engine.placement;

/**
 * What a shard exchanges with others in a minute. The counts of batches leave out those that their receivers are in no hurry for.
 *
 * @param receivers the few shards that get most
 * @param batches by receiver
 * @param otherRemoteBatches those for all other shards that are on other nodes
 * @param otherLocalBatches and for those on its own
 * @param sentBytes in all its batches to other nodes
 * @param receivedBytes and in those from other nodes
 * @param localBytes and in those within its own, either way
 */
public record Traffic(
        int[] receivers,
        long[] batches,
        long otherRemoteBatches,
        long otherLocalBatches,
        long sentBytes,
        long receivedBytes,
        long localBytes) {
    public static final Traffic NONE = new Traffic(new int[0], new long[0], 0, 0, 0, 0, 0);
    public static final int SECONDS = 60;

    /** Returns by how many bytes a second what stays on its node exceeds what crosses. */
    double localSurplus() {
        return (double) (localBytes - sentBytes - receivedBytes) / SECONDS;
    }

    Bandwidth bandwidth() {
        return new Bandwidth((double) sentBytes / SECONDS, (double) receivedBytes / SECONDS);
    }
}
