package idem.cli.archive;

import idem.verifier.input.FileContent;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Bytes by key, in a folder or under a prefix of an S3 bucket. A key has a slash after each folder, and {@code toString} names the
 * place. It is thread-safe, and blocks.
 */
public interface ObjectStore {
    /** An object. Its {@code version} is empty if the store has none. */
    record Item(String key, long size, String version) {}

    static ObjectStore at(String place) throws IOException {
        return isS3(place) ? new S3Store(place, System.getenv()) : new FolderStore(Path.of(place));
    }

    /** Returns a store in a bucket whose {@link #put} fails for a key that has other bytes already. */
    static ObjectStore overwritingNothingAt(String place) throws IOException {
        return new S3Store(place, System.getenv(), false);
    }

    /** One slash is enough, since a {@link Path} keeps only one. */
    static boolean isS3(String place) {
        return place.startsWith("s3:/");
    }

    /** Lists all that is under a folder, which is empty or ends with a slash, in the order of the keys. */
    List<Item> list(String folder) throws IOException;

    Optional<Item> find(String key) throws IOException;

    /** Reads exactly these bytes. */
    byte[] read(String key, long position, int length) throws IOException;

    /** Reads exactly these bytes of what was listed. A bucket's listing may lag behind its objects, and then this fails. */
    default byte[] read(Item listed, long position, int length) throws IOException {
        return read(listed.key(), position, length);
    }

    /** Writes an object durably, and whole or not at all. Returns the version that is known to have these very bytes. */
    Item put(String key, FileContent content) throws IOException;

    /** Says whether the object is sure to have another version once it has other bytes. */
    boolean showsEveryChangeOf(Item item);

    void delete(String key) throws IOException;

    default void put(String key, String text) throws IOException {
        put(key, FileContent.of(text.getBytes(StandardCharsets.UTF_8)));
    }
}
