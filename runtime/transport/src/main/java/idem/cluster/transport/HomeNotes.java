package idem.cluster.transport;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Where a process keeps what it has learnt of a cluster, if it may not write to the cluster's folder. */
public final class HomeNotes {
    private HomeNotes() {}

    /** Returns null if the user has no home. The name does not give the cluster's id away. */
    public static @Nullable Path pathOf(String kind, ClusterConfig config) {
        String name = kind + "-" + Sha256.of((kind + " " + config.id()).getBytes(StandardCharsets.UTF_8));
        try {
            Path home = Path.of(System.getProperty("user.home", ""));
            return home.isAbsolute() && Files.isDirectory(home) ? home.resolve(".cache", "idem", name) : null;
        } catch (InvalidPathException notInThisLocale) {
            return null;
        }
    }
}
