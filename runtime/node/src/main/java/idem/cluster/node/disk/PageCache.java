package idem.cluster.node.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What Linux says of the written pages that it has not yet sent to any disk. */
final class PageCache {
    private PageCache() {}

    /** Says whether it would keep more of them in memory. Where it does not say, the answer is no. */
    static boolean hasRoom() {
        try {
            return hasRoom(Files.readAllLines(Path.of("/proc/vmstat")));
        } catch (IOException unknown) {
            return false;
        }
    }

    /** A quarter is left for checkpoints, or each would have the kernel write older pages out beside it. */
    static boolean hasRoom(List<String> vmstat) {
        return pages("nr_dirty ", vmstat) < pages("nr_dirty_background_threshold ", vmstat) / 4 * 3;
    }

    private static long pages(String name, List<String> vmstat) {
        return vmstat.stream()
                .filter(line -> line.startsWith(name))
                .mapToLong(line -> Long.parseLong(line.substring(name.length())))
                .sum();
    }
}
