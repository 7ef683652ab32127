package idem.cluster.node.disk;

import idem.cluster.consensus.ratis.MirroredFile;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A cluster's latest generation, in a folder for a node's state. That may outlast the cluster, so the file's name says whose it is. */
final class GenerationNote {
    private static final Logger LOG = LoggerFactory.getLogger(GenerationNote.class);

    private final Path folder;
    private final ClusterConfig config;
    private final String name;

    GenerationNote(Path folder, ClusterConfig config) {
        this.folder = folder;
        this.config = config;
        name = "era-" + Integer.toHexString(config.id().hashCode());
    }

    /**
     * Builds before format 10 wrote a file {@code era}, which names no cluster. It counts unless the disk is new, and the folder shows
     * only other clusters or this one was made after those builds. That is decided once, since this cluster will leave its traces too.
     */
    ClusterGeneration read(boolean diskHasJoined) {
        Optional<ClusterGeneration> own = readFile(folder.resolve(name));
        Optional<ClusterGeneration> unnamed = readFile(folder.resolve("era"));
        if (own.isPresent() || unnamed.isEmpty()) {
            return own.orElse(ClusterGeneration.FIRST);
        }
        boolean surelyOwn = diskHasJoined || new FoundingNote(folder, config).exists();
        ClusterGeneration taken =
                surelyOwn || (config.mayBeOld() && !showsAnotherCluster()) ? unnamed.get() : ClusterGeneration.FIRST;
        try {
            write(taken);
        } catch (IOException e) {
            LOG.warn("could not note in {} which cluster its file `era` is of: {}", folder, e.toString());
        }
        return taken;
    }

    void write(ClusterGeneration generation) throws IOException {
        writeFile(folder.resolve(name), generation);
    }

    static void writeFile(Path file, ClusterGeneration generation) throws IOException {
        MirroredFile.write(file, generation.toString().getBytes(StandardCharsets.UTF_8));
    }

    private boolean showsAnotherCluster() {
        return Stream.ofNullable(folder.toFile().list())
                .flatMap(Arrays::stream)
                .anyMatch(file -> file.matches("(era|begun)-\\p{XDigit}+") && !file.equals(name));
    }

    static Optional<ClusterGeneration> readFile(Path file) {
        return MirroredFile.readAndMend(file)
                .map(bytes -> ClusterGeneration.parse(new String(bytes, StandardCharsets.UTF_8)));
    }
}
