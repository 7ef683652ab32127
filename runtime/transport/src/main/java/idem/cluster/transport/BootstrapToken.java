package idem.cluster.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * What lets a new cluster's folder start that cluster with empty disks, once. A copy of the folder lacks it, since that
 * would begin a second history under the same id.
 */
public final class BootstrapToken {
    private static final String FILE = "unfounded";

    private BootstrapToken() {}

    static void grant(Path folder) throws IOException {
        Secrets.write(folder.resolve(FILE), FolderStamp.of(folder));
    }

    public static boolean isHeldBy(Path folder) throws IOException {
        Path file = folder.resolve(FILE);
        return Files.exists(file) && FolderStamp.isIn(Files.readString(file), folder);
    }

    /** A folder that can't be written can start no nodes of its own, and is left as it is. */
    public static void useUp(Path folder) throws IOException {
        if (Files.isWritable(folder)) {
            Files.deleteIfExists(folder.resolve(FILE));
        }
    }
}
