package idem.audit.faults;

import idem.audit.record.Observation;
import idem.audit.record.Promise;
import idem.cluster.local.LocalNode;
import idem.cluster.store.Sha256;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Counts the copies of saved results by reading the nodes' disks, and not by asking the nodes. */
record Copies(Site site) {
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

    void requireTwo(Set<String> results, List<LocalNode> nodes, String when) throws IOException {
        for (String sha256 : results) {
            if (count(sha256, nodes) < 2) {
                site.logbook().breach(Promise.SAVED_STAYS, "result " + sha256 + " is on fewer than two disks " + when);
            }
        }
    }

    void awaitThree() throws IOException, InterruptedException {
        Set<String> results = saved();
        site.await("three copies of every result", () -> {
            for (String sha256 : List.copyOf(results)) {
                if (count(sha256, site.cluster().nodes()) >= 3) {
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
