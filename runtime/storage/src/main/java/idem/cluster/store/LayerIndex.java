package idem.cluster.store;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Knows which of a {@link BlobFolder}'s copies are layers of checkpoints, and how much room they take. It is thread-safe.
 *
 * <p>A layer that repair has copied is in the durable retention class. An empty file marks it as a layer, so that it is collected as soon
 * as no checkpoint needs it, though both this node and the leader have restarted. Without the mark it would go later, as an orphan.
 */
final class LayerIndex {
    private final Path marks;
    private final Map<String, Map<RetentionClass, Long>> sizesByHash = new HashMap<>();
    private volatile long totalBytes;

    /** Reads the marks, and drops those of blobs that are not among the {@code copies}. */
    LayerIndex(Path marks, Path copies) throws IOException {
        this.marks = marks;
        for (String sha256 : Objects.requireNonNullElse(marks.toFile().list(), new String[0])) {
            File copy = copies.resolve(sha256).toFile();
            if (copy.exists()) {
                add(sha256, new RetentionClass.Durable(), copy.length());
            } else {
                Files.deleteIfExists(marks.resolve(sha256));
            }
        }
    }

    long totalBytes() {
        return totalBytes;
    }

    synchronized void add(String sha256, RetentionClass retentionClass, long bytes) {
        Long before = sizesByHash.computeIfAbsent(sha256, _ -> new HashMap<>()).put(retentionClass, bytes);
        totalBytes += bytes - Objects.requireNonNullElse(before, 0L);
    }

    /** Blocks on the disk. */
    void addRepaired(String sha256, long bytes) throws IOException {
        if (Files.notExists(marks)) {
            Files.createDirectory(marks);
        }
        Files.write(marks.resolve(sha256), new byte[0]);
        add(sha256, new RetentionClass.Durable(), bytes);
    }

    /** Does nothing for a copy that is no layer. It may block on the disk. */
    void remove(String sha256, RetentionClass retentionClass) throws IOException {
        if (forget(sha256, retentionClass) && retentionClass instanceof RetentionClass.Durable) {
            Files.deleteIfExists(marks.resolve(sha256));
        }
    }

    synchronized Set<String> hashes() {
        return Set.copyOf(sizesByHash.keySet());
    }

    synchronized boolean isRepaired(String sha256) {
        return sizesByHash.getOrDefault(sha256, Map.of()).containsKey(new RetentionClass.Durable());
    }

    /** Lists the epochs that have put a layer here. */
    synchronized List<RetentionClass.Checkpoint> shelvesOf(String sha256) {
        return sizesByHash.getOrDefault(sha256, Map.of()).keySet().stream()
                .filter(RetentionClass.Checkpoint.class::isInstance)
                .map(RetentionClass.Checkpoint.class::cast)
                .toList();
    }

    private synchronized boolean forget(String sha256, RetentionClass retentionClass) {
        Map<RetentionClass, Long> sizes = sizesByHash.get(sha256);
        if (sizes == null || !sizes.containsKey(retentionClass)) {
            return false;
        }
        totalBytes -= Objects.requireNonNull(sizes.remove(retentionClass));
        if (sizes.isEmpty()) {
            sizesByHash.remove(sha256);
        }
        return true;
    }
}
