package idem.cli.archive;

import idem.cluster.transport.Sha256;
import idem.verifier.input.FileContent;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** The small objects of a witness whose keys begin with a prefix, and end with a hash of their bytes. */
record SealedObjects(ObjectStore store, String prefix) {
    private static final int HASH_DIGITS = 16;

    static String hashOf(byte[] bytes) {
        return Sha256.of(bytes).substring(0, HASH_DIGITS);
    }

    /** Deletes what a later object includes. A client that may only add leaves that to the next one that may delete. */
    static void dropOutdated(ObjectStore store, List<String> keys) {
        try {
            for (String key : keys) {
                store.delete(key);
            }
        } catch (IOException _) {
            // An outdated object costs only its room.
        }
    }

    List<ObjectStore.Item> among(List<ObjectStore.Item> items) {
        return items.stream().filter(item -> item.key().startsWith(prefix)).toList();
    }

    /** Returns the new object's key. */
    String put(String name, byte[] bytes) throws IOException {
        String key = prefix + name + "-" + hashOf(bytes);
        store.put(key, FileContent.of(bytes));
        return key;
    }

    void dropOutdated(List<ObjectStore.Item> items) {
        dropOutdated(store, among(items).stream().map(ObjectStore.Item::key).toList());
    }

    /** Returns the listed objects by their keys, or nothing if one has been replaced since. It tells of each that is damaged, and leaves that out. */
    <T> Optional<Map<String, T>> read(
            List<ObjectStore.Item> items, Function<byte[], T> decoder, Consumer<String> onDamage) throws IOException {
        Map<String, T> found = new LinkedHashMap<>();
        for (ObjectStore.Item item : among(items)) {
            byte[] bytes;
            try {
                bytes = store.read(item.key(), 0, Math.toIntExact(item.size()));
            } catch (IOException e) {
                if (store.find(item.key()).isPresent()) {
                    throw e;
                }
                return Optional.empty();
            }
            decoded(item.key(), bytes, decoder)
                    .ifPresentOrElse(value -> found.put(item.key(), value), () -> onDamage.accept(item.key()));
        }
        return Optional.of(found);
    }

    private static <T> Optional<T> decoded(String key, byte[] bytes, Function<byte[], T> decoder) {
        try {
            return Optional.of(bytes)
                    .filter(_ -> key.endsWith("-" + hashOf(bytes)))
                    .map(decoder);
        } catch (RuntimeException notWrittenByIdem) {
            return Optional.empty();
        }
    }
}
