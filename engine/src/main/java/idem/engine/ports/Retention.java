package idem.engine.ports;

import java.util.Arrays;

/**
 * What one disk must keep of a run's checkpoints. A layer that is not in use when an epoch opens never will be, so it
 * does no harm to act on a retention late, twice, or out of order.
 *
 * @param openEpoch whatever was put for this epoch or a later one may yet be committed
 * @param inUse the {@link #key}s of the disk's layers that committed checkpoints need, in ascending order
 */
public record Retention(int openEpoch, long[] inUse) {
    public static final Retention EVERYTHING = new Retention(0, new long[0]);

    /** Names a layer. In one epoch a shard has one owner, which takes at most one checkpoint. */
    public static long key(int epoch, int shard) {
        return (long) epoch << Integer.SIZE | shard;
    }

    public boolean keeps(int epoch, int shard) {
        return epoch >= openEpoch || Arrays.binarySearch(inUse, key(epoch, shard)) >= 0;
    }
}
