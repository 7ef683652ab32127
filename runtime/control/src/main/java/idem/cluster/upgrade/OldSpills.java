package idem.cluster.upgrade;

import idem.cluster.store.Folders;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/** The folder in which a node of format 10 or before could put messages. Those were of no use once its process had gone. */
public final class OldSpills {
    private OldSpills() {}

    /** What can't be deleted only takes room, so it does not keep the node from starting. */
    public static void deleteIn(Path dataFolder) {
        Path spills = dataFolder.resolve("spill");
        try {
            Folders.delete(spills);
        } catch (IOException e) {
            LoggerFactory.getLogger(OldSpills.class)
                    .warn("{} is no longer used, and can't be deleted, so delete it by hand: {}", spills, e.toString());
        }
    }
}
