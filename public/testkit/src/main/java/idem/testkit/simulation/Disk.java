package idem.testkit.simulation;

import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A model of one disk's blobs. What is written is lost in a crash unless it has been synced. */
final class Disk {
    static final int DURABLE = Integer.MAX_VALUE;

    final int id;
    private final Set<Copy> unsynced = new HashSet<>();
    private final Map<Copy, byte[]> synced = new LinkedHashMap<>();
    private Map<Copy, byte[]> backup = Map.of();

    /** A blob as it was put: for an epoch, or {@link #DURABLE}. */
    record Copy(String sha256, int epoch) {}

    Disk(int id) {
        this.id = id;
    }

    void write(Copy copy) {
        unsynced.add(copy);
    }

    /** Says whether the write was still there to be synced. */
    boolean sync(Copy copy, byte[] content) {
        if (unsynced.remove(copy)) {
            synced.put(copy, content);
        }
        return has(copy);
    }

    boolean has(Copy copy) {
        return synced.containsKey(copy);
    }

    byte @Nullable [] read(String sha256) {
        for (Map.Entry<Copy, byte[]> entry : synced.entrySet()) {
            if (entry.getKey().sha256().equals(sha256)) {
                return entry.getValue();
            }
        }
        return null;
    }

    /** Deletes the chosen copies, and lists them. */
    List<Copy> delete(Predicate<Copy> chosen) {
        List<Copy> deleted = synced.keySet().stream().filter(chosen).toList();
        deleted.forEach(synced::remove);
        return deleted;
    }

    Map<Copy, byte[]> contents() {
        return Collections.unmodifiableMap(synced);
    }

    void losePower() {
        unsynced.clear();
    }

    void backUp() {
        backup = new LinkedHashMap<>(synced);
    }

    void revertToBackup() {
        synced.clear();
        synced.putAll(backup);
    }
}
