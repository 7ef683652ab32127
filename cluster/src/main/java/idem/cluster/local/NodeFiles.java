package idem.cluster.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/**
 * What a local node has in its cluster's folder.
 *
 * @param process holds the id and start time of its latest process
 * @param listening appears when that process has opened its port
 */
record NodeFiles(Path data, Path log, Path process, Path listening) {
    static NodeFiles of(Path cluster, int index) {
        Path folder = cluster.resolve("node-" + index);
        return new NodeFiles(
                folder.resolve("data"), folder.resolve("log"), folder.resolve("process"), folder.resolve("listening"));
    }

    static void deleteTree(Path root) throws IOException {
        if (!Files.exists(root)) {
            return;
        }
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.deleteIfExists(path);
            }
        }
    }
}
