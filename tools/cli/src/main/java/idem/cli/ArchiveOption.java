package idem.cli;

import idem.cli.archive.Archive;
import idem.cli.archive.ArchiveWitness;
import idem.cli.archive.ObjectStore;
import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.Safeguards;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

    /** Is for a cluster that lasts for one run. */
    Optional<Archiver> named() {
        return Optional.ofNullable(place).map(given -> new Archiver(open(given), null, null));
    }

    Optional<Archiver> orThatOf(ClusterOption cluster, ClusterClient client) throws IOException {
        String name = ArchiveWitness.nameOf(cluster.load());
        if (place != null) {
            return Optional.of(new Archiver(open(place), name, null));
        }
        ClusterSafeguards.Choice own = cluster.safeguards().choiceOf(client);
        return own.store()
                .map(store -> new Archiver(
                        new Archive(store), name, own.another() ? Safeguards.Setting.UNSET : own.setting()));
    }

    /** Makes the place if it is a folder, and returns it as any working folder can name it. */
    static String create(String place) throws IOException {
        if (place.isBlank()) {
            throw CommandException.badUsage("--archive needs a folder or s3://BUCKET/PREFIX, not an empty text");
        }
        return ObjectStore.isS3(place)
                ? place
                : Files.createDirectories(Path.of(place)).toAbsolutePath().toString();
    }

    static Archive open(String place) {
        return new Archive(Setup.attempt(() -> ObjectStore.at(place)));
    }
}
