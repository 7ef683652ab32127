package idem.engine.links;

import idem.engine.ports.SpillDisk;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Full pages of one shard's logs that have gone to the disk in one file. That lasts until the last of them is trimmed. */
final class Spill {
    private final SpillDisk.File file;
    private int pagesKept;

    private Spill(SpillDisk.File file) {
        this.file = file;
    }

    /** Completes as {@link SpillDisk.File#written} does. */
    static CompletableFuture<?> write(SpillDisk disk, List<Log.Extent> extents) {
        var spill = new Spill(disk.write(extents.stream().map(Log.Extent::share).toList()));
        for (Log.Extent extent : extents) {
            extent.spillTo(spill, spill.pagesKept++);
        }
        return spill.file.written();
    }

    byte[] read(int page) {
        try {
            return file.read(page);
        } catch (IOException e) {
            throw new LogLostException(e);
        }
    }

    void dropPage() {
        if (--pagesKept == 0) {
            file.delete();
        }
    }
}
