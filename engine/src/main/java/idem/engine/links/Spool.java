package idem.engine.links;

import java.util.ArrayList;
import java.util.List;

/**
 * The bytes of all the batches that a shard has logged, end to end. Its links share it, since a commit trims them all at
 * about the same place, and a slab for each would mostly be empty.
 */
final class Spool {
    private final Slabs pool;
    private final List<byte[]> slabs = new ArrayList<>();

    /** The position of the first slab's first byte. */
    private long start;

    private long end;

    Spool(Slabs pool) {
        this.pool = pool;
    }

    /** Copies {@code bytes} in, and returns their position. */
    long append(byte[] bytes) {
        long position = end;
        for (int done = 0; done < bytes.length; ) {
            int offset = (int) (end % Slabs.BYTES);
            if (offset == 0) {
                slabs.add(pool.take());
            }
            int count = Math.min(bytes.length - done, Slabs.BYTES - offset);
            System.arraycopy(bytes, done, slabs.getLast(), offset, count);
            done += count;
            end += count;
        }
        return position;
    }

    byte[] read(long position, int length) {
        byte[] bytes = new byte[length];
        for (int done = 0; done < length; ) {
            long at = position + done - start;
            int offset = (int) (at % Slabs.BYTES);
            int count = Math.min(length - done, Slabs.BYTES - offset);
            System.arraycopy(slabs.get((int) (at / Slabs.BYTES)), offset, bytes, done, count);
            done += count;
        }
        return bytes;
    }

    /** Gives back the slabs that lie wholly before {@code position}, which may be past the end. */
    void dropBefore(long position) {
        List<byte[]> dropped = slabs.subList(0, (int) ((Math.min(position, end) - start) / Slabs.BYTES));
        start += (long) dropped.size() * Slabs.BYTES;
        dropped.forEach(pool::give);
        dropped.clear();
    }
}
