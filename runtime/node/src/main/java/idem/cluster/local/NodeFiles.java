package idem.cluster.local;

import java.nio.file.Path;
import java.util.Arrays;

/**
 * What a local node has in its cluster's folder.
 *
 * @param process holds the id of its latest process, and a mark that is on that one's command line
 * @param listening appears when that process has opened its port
 * @param warmedUp appears when it has no more warming up to do
 */
record NodeFiles(Path data, Path log, Path process, Path listening, Path warmedUp) {
    private static final String PREFIX = "node-";

    /** A node's folder has its log too, and so outlasts its data. */
    static boolean anyAreIn(Path cluster) {
        String[] names = cluster.toFile().list();
        return names != null && Arrays.stream(names).anyMatch(name -> name.matches(PREFIX + "\\d+"));
    }

    static NodeFiles of(Path cluster, int index) {
        Path folder = cluster.resolve(PREFIX + index);
        return new NodeFiles(
                folder.resolve("data"),
                folder.resolve("log"),
                folder.resolve("process"),
                folder.resolve("listening"),
                folder.resolve("warmed-up"));
    }
}
