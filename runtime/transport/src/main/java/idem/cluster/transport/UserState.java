package idem.cluster.transport;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a user keeps what must not go back when a cluster's folder is restored. That is the folder for state of the XDG convention, and not
 * the cache, which anybody may empty.
 */
public final class UserState {
    private static final int NAME_DIGITS = 32;

    private UserState() {}

    /** Returns a cluster's folder there, which need not exist, or nothing if the user has no home. Its name does not give the cluster's id away. */
    public static Optional<Path> folderFor(ClusterConfig config) {
        return folder().map(all -> all.resolve(nameOf(config)));
    }

    /** Returns the folder for all clusters, in the same way. */
    public static Optional<Path> folder() {
        return absolute(System.getenv("XDG_STATE_HOME"))
                .findFirst()
                .or(() -> absolute(System.getenv("HOME"), System.getProperty("user.home"))
                        .filter(Files::isDirectory)
                        .findFirst()
                        .map(home -> home.resolve(".local", "state")))
                .map(state -> state.resolve("idem"));
    }

    public static String nameOf(ClusterConfig config) {
        return Sha256.of(("state " + config.id()).getBytes(StandardCharsets.UTF_8))
                .substring(0, NAME_DIGITS);
    }

    private static Stream<Path> absolute(@Nullable String... candidates) {
        try {
            return Stream.of(candidates)
                    .filter(Objects::nonNull)
                    .map(Path::of)
                    .filter(Path::isAbsolute)
                    .toList()
                    .stream();
        } catch (InvalidPathException notInThisLocale) {
            return Stream.empty();
        }
    }
}
