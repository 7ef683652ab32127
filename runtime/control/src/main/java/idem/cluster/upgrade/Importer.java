package idem.cluster.upgrade;

import idem.cluster.consensus.ratis.SealedFile;
import idem.cluster.store.Folders;
import idem.engine.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;

/**
 * Converts a data folder of format 0, 1, 2 or 3 to format 4. Each node does that by itself, whenever it first starts, and
 * leaves its blobs as they are. Formats 5 to 15 only add fields and kinds to format 4, so between those only the marks change.
 *
 * <ol>
 *   <li>{@link #read} converts all the records in memory, and changes nothing.
 *   <li>{@link #prepare} writes them to {@code importing-4/}. The old build can still use the folder.
 *   <li>The caller marks the folder as of the current format. An import that is cut off is redone before this point, and finished after it.
 *   <li>{@link #finish} moves the old files to {@code before-format-4/}, and the new ones into their places.
 * </ol>
 */
public final class Importer {
    /** The first format whose records have numbered fields. From it on, they are read as they are. */
    public static final int TAGGED = 4;

    /** Where the files that were replaced are kept. Nothing reads them. */
    public static final String REPLACED = "before-format-4";

    private static final String PREPARED = "importing-4";

    /** Format 0 knows no marks, and is kept off only by an identity that it can't read. So that goes first. */
    private static final List<String> FIRST = List.of("identity", "identity.mirror");

    /** What no file of format 4 replaces. */
    private static final List<String> DROPPED = List.of("histories");

    private final Path root;
    private final Draft draft;
    private final List<String> failures = new ArrayList<>();
    private OptionalInt cluster = OptionalInt.empty();

    private interface Conversion {
        void convert(Path path) throws IOException;
    }

    private Importer(Path root) {
        this.root = root;
        this.draft = new Draft(root);
    }

    /** Reads as much of an old folder as it can. */
    public static Importer read(Path root) {
        Importer importer = new Importer(root);
        importer.readAll();
        return importer;
    }

    /** Returns the hash of the id of the folder's cluster, unless that is lost. */
    public OptionalInt cluster() {
        return cluster;
    }

    /** Describes each file that gave an error, or is sound but in no known format. A folder that has any must not be imported. */
    public List<String> failures() {
        return failures;
    }

    /** Lists the files that were damaged. The import keeps what is left of them, and a node mends them as it would its own. */
    public List<String> damaged() {
        return draft.damaged();
    }

    /** Writes the converted records to another folder, for a reader that must not change this one. */
    public void writeTo(Path folder) throws IOException {
        draft.writeTo(folder);
    }

    /** Writes the converted records beside the old ones, durably. */
    public void prepare() throws IOException {
        Path prepared = root.resolve(PREPARED);
        Folders.delete(prepared);
        try {
            draft.writeTo(prepared);
            try (Stream<Path> paths = Files.walk(prepared)) {
                for (Path path : paths.toList()) {
                    SealedFile.sync(path);
                }
            }
            SealedFile.sync(root);
        } catch (IOException e) {
            Folders.delete(prepared);
            throw e;
        }
    }

    /** Begins an import that replaces no record, so that one which is cut off between its marks is known to be unfinished. */
    public static void prepareOnlyMarks(Path root) throws IOException {
        Files.createDirectories(root.resolve(PREPARED));
        SealedFile.sync(root);
    }

    /** Says whether a folder that is marked as of format 4 or later still needs {@link #finish}. */
    public static boolean isUnfinished(Path root) {
        return !Files.notExists(root.resolve(PREPARED));
    }

    /** Puts the prepared files in place, and removes the old marks. It may be cut off anywhere, and called again. */
    public static void finish(Path root, List<Path> oldMarks) throws IOException {
        Path prepared = root.resolve(PREPARED);
        Path replaced = Files.createDirectories(root.resolve(REPLACED));
        SealedFile.sync(root);
        List<String> names = Draft.list(prepared).stream()
                .map(path -> path.toFile().getName())
                .toList();
        for (String name : Stream.concat(FIRST.stream().filter(names::contains), names.stream())
                .distinct()
                .toList()) {
            setAside(name, root, replaced);
            move(name, prepared, root);
        }
        for (String name : DROPPED) {
            setAside(name, root, replaced);
        }
        Files.deleteIfExists(replaced.resolve("control/reserve"));
        for (Path mark : oldMarks) {
            Files.deleteIfExists(mark);
        }
        SealedFile.sync(root);
        Files.delete(prepared);
        SealedFile.sync(root);
    }

    private void readAll() {
        attempt(
                root.resolve("identity"),
                file -> draft.convertMirrored(file, "DataFolder.Identity")
                        .ifPresent(identity -> cluster = OptionalInt.of((int) identity.number("cluster"))));
        attempt(root.resolve("era"), file -> draft.convertMirrored(file, "Era"));
        attempt(root.resolve("leaders"), file -> draft.convertMirrored(file, "SeatFolders.Leaders"));
        attempt(root.resolve("mark"), file -> draft.convertMirrored(file, "Mark"));
        attempt(
                root.resolve("control"),
                replicas -> Draft.list(replicas).stream()
                        .filter(replica -> replica.toFile().getName().matches("[0-9]{1,18}-[0-9a-f]{1,16}"))
                        .forEach(replica -> attempt(replica, folder -> OldReplica.convert(folder, draft))));
        attempt(root.resolve("index"), file -> OldIndex.convert(file, draft));
    }

    private void attempt(Path path, Conversion conversion) {
        try {
            conversion.convert(path);
        } catch (IOException e) {
            failures.add(path + " (" + e + ")");
        } catch (MalformedException e) {
            failures.add(path + " (it has a record that no known build wrote)");
        }
    }

    /** An earlier import may have left a file of that name, if a backup has been restored since. */
    private static void setAside(String name, Path root, Path replaced) throws IOException {
        if (!Files.notExists(root.resolve(name))) {
            Folders.delete(replaced.resolve(name));
            move(name, root, replaced);
        }
    }

    private static void move(String name, Path from, Path to) throws IOException {
        Files.move(from.resolve(name), to.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        SealedFile.sync(to);
        SealedFile.sync(from);
    }
}
