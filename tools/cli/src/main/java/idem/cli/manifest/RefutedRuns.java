package idem.cli.manifest;

import idem.cluster.transport.Sha256;
import idem.cluster.transport.UserState;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The runs that this user's {@code verify} has found wrong, so that none is reused. It tells no cluster: an auditor may have no way to
 * reach one, and a forged manifest must not be able to fail a sound run. Here it can only cost time.
 */
public final class RefutedRuns {
    private RefutedRuns() {}

    /** Adds a run, and the base from which it may have taken its error. */
    public static void add(Manifest run) throws IOException {
        for (String identity : run.selfAndBase()) {
            Path file = fileOf(identity).orElseThrow(() -> new IOException("this user has no home folder"));
            Files.createDirectories(file.getParent());
            Files.writeString(file, identity + "\n");
        }
    }

    public static boolean contain(String identity) {
        return fileOf(identity).filter(Files::exists).isPresent();
    }

    /** A manifest may have any text for an identity. */
    private static Optional<Path> fileOf(String identity) {
        return UserState.folder()
                .map(state -> state.resolve("refuted-runs", Sha256.of(identity.getBytes(StandardCharsets.UTF_8))));
    }
}
