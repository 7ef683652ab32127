package idem.cli;

import idem.cli.archive.Archive;
import idem.cli.archive.ObjectStore;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** {@code --archive PLACE}, for a command that writes there. */
final class ArchiveOption {
    @Option(
            names = "--archive",
            paramLabel = "PLACE",
            description =
                    "A folder or s3://BUCKET/PREFIX that gets the run's results, manifest, program and input (default: the cluster's, if it has one).")
    private @Nullable String place;

    Optional<Archiver> named() {
        return Optional.ofNullable(place).map(given -> new Archiver(open(given), false));
    }

    Optional<Archiver> orThatOf(ClusterOption cluster) throws IOException {
        return place != null ? named() : cluster.archive().map(store -> new Archiver(new Archive(store), true));
    }

    static Archive open(String place) {
        return new Archive(Setup.attempt(() -> ObjectStore.at(place)));
    }
}
