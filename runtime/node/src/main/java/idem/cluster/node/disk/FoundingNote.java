package idem.cluster.node.disk;

import idem.cluster.consensus.ratis.SealedFile;
import idem.cluster.transport.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** An empty file by which a founder notes that its cluster has begun, in a folder that outlives its disk. */
public final class FoundingNote {
    private final Path file;

    /** A folder for a node's state may outlast its cluster. */
    public FoundingNote(Path folder, ClusterConfig config) {
        file = folder.resolve("begun-" + Integer.toHexString(config.id().hashCode()));
    }

    public boolean exists() {
        return Files.exists(file);
    }

    public void create() throws IOException {
        if (Files.notExists(file)) {
            Files.write(file, new byte[0], StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            SealedFile.sync(file.resolveSibling("."));
        }
    }
}
