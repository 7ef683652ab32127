package idem.verifier.resources;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The files beside a program's classes. */
public interface Resources {
    /** {@return no more than {@code mostBytes} of the file that Java would find at a path, or null if it would find none} */
    byte @Nullable [] read(String path, int mostBytes) throws IOException;

    /** {@return the paths of the files, and of a jar's folders, in any order} The caller closes it. */
    Stream<String> paths() throws IOException;

    /** {@return whether {@link #paths} has all that {@link #read} can find} */
    boolean areAllListed();

    /** {@return the paths of the files below a folder, as a jar would have them} */
    @SuppressWarnings("StreamResourceLeak") // The caller closes it.
    static Stream<String> pathsIn(Path folder) {
        try {
            return Files.walk(folder, FileVisitOption.FOLLOW_LINKS)
                    .filter(Files::isRegularFile)
                    .map(file -> folder.relativize(file).toString().replace(File.separatorChar, '/'));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
