package idem.cluster.disks;

import java.nio.file.Path;

/**
 * A call into the file system that is about to be made.
 *
 * @param end the offset at which a write ends
 */
record Call(Kind kind, Path path, long end) {
    /** In the order that {@code shim.c} gives them. */
    enum Kind {
        CREATE,
        MKDIR,
        WRITE,
        TRUNCATE,
        SYNC,
        RENAME,
        DELETE,
        MEASURE,
        READ
    }
}
