package idem.cluster.client;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.HomeNotes;
import idem.cluster.transport.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that commands and nodes have learnt of, through which later ones find a cluster whose founders are down. They are only
 * a hint, so a file that can't be read or written is passed over. A command that may not write to the cluster's folder keeps
 * them in its user's home.
 *
 * <pre>
 * # founders=HOST:PORT,...   those of the cluster at the time, which a recovery changes
 * HOST:PORT                  on each further line, the voters first
 * </pre>
 */
public final class KnownNodes {
    private final Path file;
    private final @Nullable Path spare;
    private final ClusterConfig config;
    private final String heading;
    private List<Address> known;

    public KnownNodes(Path folder, ClusterConfig config) {
        this(folder, config, null);
    }

    private KnownNodes(Path folder, ClusterConfig config, @Nullable Path spare) {
        this.spare = spare;
        this.config = config;
        file = folder.resolve("known-nodes");
        heading = "# founders="
                + String.join(
                        ",", config.founders().stream().map(Address::toString).toList());
        known = Stream.concat(Stream.ofNullable(spare), Stream.of(file))
                .flatMap(note -> read(note).stream())
                .distinct()
                .toList();
    }

    /** Falls back on a file in the user's home, if there is one. */
    public static KnownNodes forCommand(Path folder, ClusterConfig config) {
        return new KnownNodes(folder, config, HomeNotes.pathOf("known-nodes", config));
    }

    /** Lists every address at which the cluster may answer. */
    public synchronized List<Address> all() {
        return Stream.concat(config.founders().stream(), known.stream())
                .distinct()
                .toList();
    }

    /** Does the same, with what nodes and other commands have noted in the cluster's folder since. */
    public List<Address> allByNow() {
        return Stream.concat(read(file).stream(), all().stream()).distinct().toList();
    }

    public synchronized void learn(ClusterStatus status) {
        Stream<Address> members = status.nodes().stream()
                .filter(node -> !node.standing().isRetired())
                .map(NodeRecord::address);
        List<Address> now = Stream.concat(status.voters().stream(), members)
                .filter(node -> !config.founders().contains(node))
                .distinct()
                .toList();
        if (!now.equals(known)) {
            known = now;
            write();
        }
    }

    /** Puts some voters first, if any of them is new, and forgets nobody. */
    public synchronized void add(List<Address> voters) {
        if (!all().containsAll(voters)) {
            known = Stream.concat(voters.stream(), known.stream())
                    .filter(node -> !config.founders().contains(node))
                    .distinct()
                    .toList();
            write();
        }
    }

    private List<Address> read(Path note) {
        try {
            return Files.readAllLines(note).stream()
                    .dropWhile(line -> !line.equals(heading))
                    .skip(1)
                    .filter(line -> !line.isBlank())
                    .map(line -> Address.parse(line.strip()))
                    .toList();
        } catch (IOException | IllegalArgumentException _) {
            return List.of();
        }
    }

    private void write() {
        boolean inFolder = tryToWrite(file);
        try {
            if (spare != null && inFolder) {
                Files.deleteIfExists(spare);
            } else if (spare != null) {
                Secrets.createPrivateFolder(Objects.requireNonNull(spare.getParent()));
                var _ = tryToWrite(spare);
            }
        } catch (IOException _) {
            // The home may be read-only too.
        }
    }

    private boolean tryToWrite(Path note) {
        Path draft = note.resolveSibling(note.getFileName() + "." + Secrets.draw());
        try {
            try {
                Files.write(
                        draft,
                        Stream.concat(Stream.of(heading), known.stream().map(Address::toString))
                                .toList());
                Files.move(draft, note, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(draft);
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
