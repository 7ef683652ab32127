package idem.cluster.client;

import idem.cluster.consensus.ratis.SealedFile;
import idem.cluster.ledger.LeaderHistory;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.HomeNotes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A file which says that a cluster has begun, in a folder that outlives its disks. A founder leaves it empty. A client writes the draw of the
 * cluster's first leader into it, and so can tell if the voters lose everything and begin again.
 */
public final class FoundingNote {
    private static final Pattern DRAW = Pattern.compile("\\p{XDigit}{16}");

    private final Path file;

    /** A folder for a node's state may outlast its cluster. */
    public FoundingNote(Path folder, ClusterConfig config) {
        this(folder.resolve("begun-" + Integer.toHexString(config.id().hashCode())));
    }

    private FoundingNote(Path file) {
        this.file = file;
    }

    /** Falls back on a file in the user's home, if there is one. */
    public static FoundingNote forCommand(Path folder, ClusterConfig config) {
        var usual = new FoundingNote(folder, config);
        Path spare = HomeNotes.pathOf("begun", config);
        return spare == null || usual.draw().isPresent() || Files.isWritable(usual.exists() ? usual.file : folder)
                ? usual
                : new FoundingNote(spare);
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

    /** Fails for a cluster that has begun again since it was noted, unless a recovery has accepted that. */
    public void check(ClusterStatus status) {
        LeaderHistory lineage = status.lineage();
        if (lineage.reigns().isEmpty()) {
            return;
        }
        String first = HexFormat.of().toHexDigits(lineage.reigns().getFirst().draw());
        Optional<String> noted = draw();
        if (noted.equals(Optional.of(first))) {
            return;
        }
        if (noted.isPresent()
                && status.generation().equals(ClusterGeneration.FIRST)
                && lineage.recovered().equals(LeaderHistory.Point.START)) {
            throw new ClusterException(
                    "the cluster is not the one that answered before, as when its voters lose their disks and are given"
                            + " --found again; run `idem cluster recover` to go on with what the disks have, or delete "
                            + file);
        }
        try {
            Files.createDirectories(file.toAbsolutePath().getParent());
            Files.writeString(file, first);
        } catch (IOException _) {
            // A folder that can't be written is no reason to fail a command.
        }
    }

    private Optional<String> draw() {
        try {
            return Optional.of(Files.readString(file).strip()).filter(DRAW.asMatchPredicate());
        } catch (IOException missingOrDamaged) {
            return Optional.empty();
        }
    }
}
