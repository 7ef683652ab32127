package idem.cluster.consensus;

import idem.cluster.transport.DistinctLog;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The replicas of which a disk knows that they have promised nothing beyond its watermark. Such a replica counts as intact in a survey, though it
 * is empty or missing. It is thread-safe, and what changes it blocks on the disk.
 *
 * <p>One kind is a founder's, once it has seen that all the founders' logs are empty. One that was formatted again never sees that. The other
 * is a replica that was missing or empty when its node joined, since the watermark of that join is past all that it helped to commit.
 */
final class UnusedReplicas {
    private final VoterDisk disk;
    private final DistinctLog log = new DistinctLog();
    /** The replicas that have promised something in this process. */
    private final Set<String> used = ConcurrentHashMap.newKeySet();

    private volatile Set<String> ids;

    UnusedReplicas(VoterDisk disk) {
        this.disk = disk;
        ids = disk.unused();
    }

    Set<String> ids() {
        return ids;
    }

    void are(Set<String> now) {
        are(now, Set.of());
    }

    /**
     * Without the note a group may only have to wait, so a node goes on though it can't be written.
     *
     * @param open replicas that may be making their first promises just now, and that count only if they are not
     */
    synchronized void are(Set<String> now, Set<String> open) {
        try {
            keep(Stream.concat(now.stream(), open.stream().filter(id -> !used.contains(id)))
                    .collect(Collectors.toSet()));
        } catch (IOException e) {
            log.report("could not note this disk's unused replicas: " + e);
        }
    }

    /** Must be called before a replica promises anything. */
    void use(String id) throws IOException {
        if (ids.contains(id) || !used.contains(id)) {
            synchronized (this) {
                used.add(id);
                keep(ids.stream().filter(other -> !other.equals(id)).collect(Collectors.toSet()));
            }
        }
    }

    private void keep(Set<String> next) throws IOException {
        if (!next.equals(ids)) {
            try {
                disk.keepUnused(next);
            } finally {
                ids = disk.unused();
            }
        }
    }
}
