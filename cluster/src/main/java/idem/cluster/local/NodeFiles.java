package idem.cluster.local;

import java.nio.file.Path;

/**
 * What a local node has in its cluster's folder.
 *
 * @param process holds the id of its latest process, and a mark that is on that one's command line
 * @param listening appears when that process has opened its port
 */
record NodeFiles(Path data, Path log, Path process, Path listening) {
    static NodeFiles of(Path cluster, int index) {
        Path folder = cluster.resolve("node-" + index);
        return new NodeFiles(
                folder.resolve("data"), folder.resolve("log"), folder.resolve("process"), folder.resolve("listening"));
    }
}
