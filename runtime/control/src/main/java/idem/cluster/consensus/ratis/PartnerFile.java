package idem.cluster.consensus.ratis;

import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterGeneration;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Names the node that was offered the second replica when this one last voted alone, for as long as it may not be alone. It
 * is a {@link MirroredFile} in the state folder, so an old copy of the data folder does not bring an old one back.
 */
public final class PartnerFile {
    private final Path file;
    private volatile @Nullable Address partner;

    public PartnerFile(Path folder, Address node, ClusterGeneration generation) throws IOException {
        file = folder.resolve("partner-" + suffix(node, generation));
        partner = MirroredFile.readAndMend(file)
                .map(bytes -> Address.parse(new String(bytes, StandardCharsets.UTF_8)))
                .orElse(null);
        // The mirror is written first, so a first write that was torn leaves only that.
        if (partner == null && Files.exists(file)) {
            throw new IOException(
                    "neither copy of " + file + " can be read; delete them if this node's data folder is its latest");
        }
    }

    /** Several nodes may share the folder, and each generation has a group of its own. */
    static String suffix(Address node, ClusterGeneration generation) {
        return generation + "-" + node.toString().replaceAll("[^\\w.-]", "_");
    }

    Optional<Address> get() {
        return Optional.ofNullable(partner);
    }

    void set(@Nullable Address next) throws IOException {
        if (next == null) {
            MirroredFile.delete(file);
        } else {
            MirroredFile.write(file, next.toString().getBytes(StandardCharsets.UTF_8));
        }
        partner = next;
    }
}
