package idem.cli.archive;

import idem.cli.command.CommandException;
import idem.cli.command.Setup;
import idem.cli.connection.ClusterOption;
import idem.cli.connection.ClusterSafeguards;
import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.Safeguards;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** {@code --archive PLACE}, for a command that writes there. */
public final class ArchiveOption {
    @Option(
            names = "--archive",
            paramLabel = "PLACE",
            description =
                    "A folder or s3://BUCKET/PREFIX that gets the run's results, manifest, program and input (default: the cluster's, if it has one).")
    private @Nullable String place;

    /** Is for a cluster that lasts for one run. */
    public Optional<Archiver> named() {
        return Optional.ofNullable(place).map(given -> new Archiver(open(given), null, null, false));
    }

    public Optional<Archiver> orThatOf(ClusterOption cluster, ClusterClient client) throws IOException {
        String name = ArchiveWitness.nameOf(cluster.load());
        ClusterSafeguards.Choice own = cluster.safeguards().choiceOf(client);
        if (place != null) {
            Archive given = open(place);
            boolean mayBeOwn = own.setting().isSet()
                    && new ArchiveWitness(given.store(), cluster.load(), own.setting()).isLabelled();
            return Optional.of(new Archiver(given, name, mayBeOwn ? own.setting() : null, false));
        }
        return own.store()
                .map(store -> new Archiver(
                        new Archive(store), name, own.another() ? Safeguards.Setting.UNSET : own.setting(), true));
    }

    /** Makes the place if it is a folder, and returns it as any working folder can name it. */
    public static String create(String place) throws IOException {
        if (place.isBlank()) {
            throw CommandException.badUsage("--archive needs a folder or s3://BUCKET/PREFIX, not an empty text");
        }
        return ObjectStore.isS3(place)
                ? place
                : Files.createDirectories(Path.of(place)).toAbsolutePath().toString();
    }

    public static Archive open(String place) {
        return new Archive(Setup.attempt(() -> ObjectStore.at(place)));
    }
}
