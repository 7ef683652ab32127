package idem.engine.placement;

/**
 * The batches that a shard sends in a minute, leaving out those that their receivers are in no hurry for.
 *
 * @param receivers the few shards that get most
 * @param batches by receiver
 * @param otherRemoteBatches those for all other shards that are on other nodes
 * @param otherLocalBatches and for those on its own
 */
public record Traffic(int[] receivers, long[] batches, long otherRemoteBatches, long otherLocalBatches) {
    public static final Traffic NONE = new Traffic(new int[0], new long[0], 0, 0);
    public static final int SECONDS = 60;
}
