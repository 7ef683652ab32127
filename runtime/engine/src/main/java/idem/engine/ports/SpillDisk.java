package idem.engine.ports;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One run's room on a node's own disk, for what would otherwise stay in its heap. Nothing is synced or copied, since it is of no use once
 * the process has gone. It is thread-safe, and only {@link File#read} blocks.
 */
public interface SpillDisk {
    /** Some pieces of bytes, which are written together and deleted together. */
    interface File {
        /** Completes on any thread, once the pieces have been released. It fails if the disk is full or broken. */
        CompletableFuture<?> written();

        /** Returns a piece exactly as it was written, or fails. */
        byte[] read(int piece) throws IOException;

        /** Gives its room back, whether or not it has been written yet. */
        void delete();
    }

    /** Begins to write the pieces, and releases them afterwards. */
    File write(List<SharedBytes> pieces);

    /** Says whether the node is within its quota, and its disk has not lately failed. */
    boolean hasRoom();

    /** Says whether the machine has memory to spare for a file, so that one which is soon deleted would never reach the disk. */
    boolean isCached();

    /** Says whether the run has used half of its share of that quota. */
    boolean isHalfFull();
}
