package idem.audit.faults;

import idem.audit.record.Observation;
import idem.audit.record.Promise;
import idem.cluster.local.LocalNode;
import idem.cluster.transport.Sha256;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Counts the copies of saved results by reading the nodes' disks, and not by asking the nodes. */
record Copies(Site site) {
    /** The copies that are kept in a cluster of so many machines, or of more than the last. */
    private static final List<Integer> KEPT = List.of(0, 1, 2, 3, 4, 4, 5);

    static Path folderOf(LocalNode node) {
        return node.data().resolve("blobs").resolve("copies");
    }

    /** Returns the hash of each result that any client has been told is saved. */
    Set<String> saved() {
        return site.logbook().all(Observation.Listed.class).stream()
                .flatMap(listed -> listed.results().stream())
                .map(Observation.Result::sha256)
                .collect(Collectors.toSet());
    }

    /** Requires as many copies as make a majority of the voters, if there are so many of these nodes, and two at least. */
    void requireQuorum(Set<String> results, List<LocalNode> nodes, String when) throws IOException {
        int majority = Math.min(5, site.cluster().nodes().size()) / 2 + 1;
        int wanted = Math.max(2, Math.min(majority, nodes.size()));
        for (String sha256 : results) {
            if (count(sha256, nodes) < wanted) {
                site.logbook()
                        .breach(
                                Promise.SAVED_STAYS,
                                "result " + sha256 + " is on fewer than " + wanted + " disks " + when);
            }
        }
    }

    void awaitRepair() throws IOException, InterruptedException {
        int wanted = KEPT.get(Math.min(KEPT.size() - 1, site.cluster().nodes().size()));
        Set<String> results = saved();
        site.await(wanted + " copies of every result", () -> {
            for (String sha256 : List.copyOf(results)) {
                if (count(sha256, site.cluster().nodes()) >= wanted) {
                    results.remove(sha256);
                }
            }
            return results.isEmpty();
        });
    }

    static int count(String sha256, List<LocalNode> nodes) throws IOException {
        int sound = 0;
        for (LocalNode node : nodes) {
            try {
                sound += Sha256.of(Files.readAllBytes(folderOf(node).resolve(sha256)))
                                .equals(sha256)
                        ? 1
                        : 0;
            } catch (NoSuchFileException absent) {
                // This is not one of its holders.
            }
        }
        return sound;
    }
}
