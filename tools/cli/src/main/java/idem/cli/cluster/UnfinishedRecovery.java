package idem.cli.cluster;

import idem.cluster.transport.Address;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/**
 * The nodes that a recovery has begun to move, as the file {@code recovering} in the cluster's folder notes them until it
 * has ended. A node that has entered the new generation no longer knows the others, so it could not name them to a second try.
 */
public final class UnfinishedRecovery {
    private final Path file;

    public UnfinishedRecovery(Path clusterFolder) {
        file = clusterFolder.resolve("recovering");
    }

    public List<Address> nodes() throws IOException {
        return Files.exists(file)
                ? Files.readAllLines(file).stream().map(Address::parse).toList()
                : List.of();
    }

    /** A folder that can't be written is no reason not to recover. */
    public void begin(List<Address> nodes, PrintWriter err) {
        try {
            Path draft = file.resolveSibling("recovering.draft");
            Files.write(
                    draft,
                    Stream.concat(nodes().stream(), nodes.stream())
                            .distinct()
                            .map(Address::toString)
                            .toList());
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            err.println("warning: " + file + " can't be written; if this is interrupted, name these nodes next time: "
                    + nodes);
        }
    }

    void end() throws IOException {
        Files.deleteIfExists(file);
    }
}
