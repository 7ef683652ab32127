package idem.cli.archive;

import idem.cluster.transport.Sha256;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Knows whether certain versions of some objects have the bytes that they should. Once they have, it leaves a note in the store, so that they
 * need not be read again. The note is a hash of each object's key, size, version and SHA-256.
 */
final class CheckedVersions {
    private final ObjectStore store;
    private final String noteKey;
    private final Map<String, String> hashes;
    private final List<ObjectStore.Item> items;

    /**
     * @param hashes the SHA-256 that each object must have, by its key
     * @param found the versions in question, perhaps among other objects
     */
    CheckedVersions(ObjectStore store, String noteKey, Map<String, String> hashes, List<ObjectStore.Item> found) {
        this.store = store;
        this.noteKey = noteKey;
        this.hashes = hashes;
        items = found.stream()
                .filter(item -> hashes.containsKey(item.key()))
                .sorted(Comparator.comparing(ObjectStore.Item::key))
                .toList();
    }

    /** Reads the objects, unless these very versions are noted. */
    boolean areSound() throws IOException {
        if (!items.stream()
                .map(ObjectStore.Item::key)
                .collect(Collectors.toSet())
                .equals(hashes.keySet())) {
            return false;
        }
        if (areNoted()) {
            return true;
        }
        if (Transfers.map(items.stream(), this::hasItsHash).contains(false)) {
            return false;
        }
        note();
        return true;
    }

    /** Is for versions that {@link ObjectStore#put} has returned, and never for those of a later listing. */
    void note() throws IOException {
        store.put(noteKey, text());
    }

    /** Without a true version, nothing shows that an object is still the one that was noted. */
    private boolean areNoted() throws IOException {
        String text = text();
        return items.stream().allMatch(store::showsEveryChangeOf)
                && store.find(noteKey)
                        .filter(note -> note.size() == text.length())
                        .isPresent()
                && text.equals(new String(store.read(noteKey, 0, text.length()), StandardCharsets.UTF_8));
    }

    private boolean hasItsHash(ObjectStore.Item item) throws IOException {
        MessageDigest digest = Sha256.digest();
        for (long at = 0; at < item.size(); at += Transfers.PIECE_BYTES) {
            digest.update(store.read(item.key(), at, (int) Math.min(Transfers.PIECE_BYTES, item.size() - at)));
        }
        return Sha256.of(digest).equals(hashes.get(item.key()));
    }

    private String text() {
        return Sha256.of(items.stream()
                .map(item -> item.key() + " " + item.size() + " " + item.version() + " " + hashes.get(item.key()))
                .collect(Collectors.joining("\n"))
                .getBytes(StandardCharsets.UTF_8));
    }
}
