package idem.engine.ports;

import java.util.Arrays;

/**
 * What one disk must keep of a run's checkpoints. A layer that is not in use once its epoch has been committed or abandoned never will be, so it
 * does no harm to act on a retention late, twice, or out of order.
 *
 * @param openEpoch the one whose checkpoints the next commit may record; whatever was put for it or a later one may yet be used
 * @param inUse the {@link #key}s of the disk's layers that committed checkpoints need, in ascending order
 */
public record Retention(int openEpoch, long[] inUse) {
    public static final Retention EVERYTHING = new Retention(0, new long[0]);

    /** Stands for a layer, in few bytes. If two have one key, a disk merely keeps both for as long as it needs either. */
    public static long key(int epoch, String sha256) {
        return (long) epoch << Integer.SIZE | Integer.toUnsignedLong(sha256.hashCode());
    }

    public boolean keepsEverything() {
        return openEpoch == EVERYTHING.openEpoch;
    }

    public boolean keeps(int epoch, String sha256) {
        return epoch >= openEpoch || Arrays.binarySearch(inUse, key(epoch, sha256)) >= 0;
    }
}
