package idem.cluster.consensus.ratis;

import idem.cluster.transport.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link MirroredFile} that belongs in the state folder, and is kept in a spare one from when that is read-only.
 *
 * @param inUse hides the {@code usual} one, if it is another
 */
record NoteFile(Path usual, Path inUse) {
    static NoteFile named(String name, Path usualFolder, @Nullable Path spare) {
        Path folder = spare != null && (!Files.isWritable(usualFolder) || MirroredFile.exists(spare.resolve(name)))
                ? spare
                : usualFolder;
        return new NoteFile(usualFolder.resolve(name), folder.resolve(name));
    }

    /** Makes the file's folder if need be. */
    static void write(Path file, byte[] content) throws IOException {
        Path folder = file.toAbsolutePath().resolveSibling("");
        if (!Files.isDirectory(folder)) {
            Secrets.createPrivateFolder(folder);
        }
        MirroredFile.write(file, content);
    }

    Optional<byte[]> read() {
        return MirroredFile.readAndMend(inUse).or(() -> MirroredFile.read(usual));
    }

    /** Deletes the note and its {@code earlier} forms. What may be read-only is hidden behind a {@code blank} note instead. */
    void delete(byte[] blank, Path... earlier) throws IOException {
        List<Path> found = Stream.concat(Stream.of(earlier), Stream.of(usual, inUse))
                .distinct()
                .filter(MirroredFile::exists)
                .toList();
        if (!inUse.equals(usual) && !List.of(inUse).containsAll(found)) {
            write(inUse, blank);
            return;
        }
        for (Path note : found) {
            MirroredFile.delete(note);
        }
    }
}
