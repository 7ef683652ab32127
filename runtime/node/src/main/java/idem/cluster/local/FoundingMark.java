package idem.cluster.local;

import idem.cluster.node.Node;
import idem.cluster.transport.BootstrapToken;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FolderStamp;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** The file that says that a local cluster has been founded, and whether a folder is that cluster's own or a client's copy. */
public final class FoundingMark {
    private static final String FOUNDED = "founded";

    private final Path folder;
    private final ClusterConfig config;
    private final List<LocalNode> nodes;

    /** Takes a view of the folder's nodes, with the founders first. */
    FoundingMark(Path folder, ClusterConfig config, List<LocalNode> nodes) {
        this.folder = folder;
        this.config = config;
        this.nodes = nodes;
    }

    /** Says whether a folder has started nodes of its own, rather than only describing some that were started by hand. */
    public static boolean hasBeenUp(Path folder) {
        // A client's copy may have the mark too.
        return isMarkedAsFounded(folder) && NodeFiles.anyAreIn(folder);
    }

    static boolean isMarkedAsFounded(Path folder) {
        return Files.exists(folder.resolve(FOUNDED));
    }

    /** Empty nodes that were started from a client's copy would take the true ones' ports. */
    boolean isOnlyACopy() throws IOException {
        return nodes.stream().noneMatch(node -> config.founders().contains(node.address()) && node.hasData())
                && !isStampedAsOwn()
                && !BootstrapToken.isHeldBy(folder);
    }

    /** A folder that has been restored or moved elsewhere is the cluster's own once its founders have run there. */
    void stampAsOwn() {
        try {
            if (!isStampedAsOwn()
                    && nodes.stream()
                            .anyMatch(node -> config.founders().contains(node.address())
                                    && node.process().isPresent())) {
                Files.writeString(folder.resolve(FOUNDED), "\n" + FolderStamp.of(folder), StandardOpenOption.APPEND);
            }
        } catch (IOException _) {
            // The stamp matters only if every founder's data is lost before the next start, so the nodes stay up.
        }
    }

    /** The mark is outside the data folders, so that a node that has been wiped never founds the cluster again. */
    void foundOnce() throws IOException {
        Path mark = folder.resolve(FOUNDED);
        if (hasBeenUp(folder)) {
            return;
        }
        if (BootstrapToken.isHeldBy(folder) && !Files.exists(mark)) {
            for (LocalNode node : nodes.subList(0, config.founders().size())) {
                Node.format(config, node.address(), node.data());
            }
        } else if (nodes.stream().noneMatch(node -> Files.exists(node.data()))) {
            throw new IOException(withoutData());
        }
        if (!Files.exists(mark)) {
            Files.writeString(mark, FolderStamp.of(folder), StandardOpenOption.CREATE, StandardOpenOption.SYNC);
        }
        BootstrapToken.useUp(folder);
    }

    String withoutData() {
        return folder + " has none of its nodes' data, and is not a new cluster's own folder; start"
                + " the nodes where their data is, or make another cluster in a new folder";
    }

    private boolean isStampedAsOwn() throws IOException {
        return isMarkedAsFounded(folder)
                && FolderStamp.isIn(Files.readString(folder.resolve(FOUNDED), StandardCharsets.ISO_8859_1), folder);
    }
}
