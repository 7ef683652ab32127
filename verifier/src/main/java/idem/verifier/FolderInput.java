package idem.verifier;

import idem.api.Input;
import idem.api.InvalidInputException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** The files under a folder. A program can read exactly those that are listed, so no name leads outside it. */
public final class FolderInput implements Input {
    private static final long MAX_FILE_BYTES = Integer.MAX_VALUE - 8;

    private final Path folder;
    private final List<String> files;

    /** Lists the folder now, or throws {@link InvalidInputException}. */
    public FolderInput(Path folder) {
        if (!Files.isDirectory(folder)) {
            throw new InvalidInputException(folder.toString(), "no such input folder");
        }
        this.folder = folder;
        try (Stream<Path> paths = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
            files = paths.filter(Files::isRegularFile)
                    .map(path -> folder.relativize(path).toString().replace(File.separatorChar, '/'))
                    .sorted()
                    .toList();
        } catch (IOException | UncheckedIOException e) {
            throw new InvalidInputException(folder.toString(), "can't be listed (" + e.getMessage() + ")");
        }
    }

    @Override
    public List<String> files() {
        return files;
    }

    @Override
    public byte[] bytes(String file) {
        if (Collections.binarySearch(files, file) < 0) {
            throw new InvalidInputException(file, "no such file in the input");
        }
        try {
            Path path = folder.resolve(file);
            if (Files.size(path) > MAX_FILE_BYTES) {
                throw new InvalidInputException(file, "is larger than 2 GiB; split it");
            }
            return Files.readAllBytes(path);
        } catch (IOException e) {
            // Not an InvalidInputException, which a program may catch: the disk's mood must not shape the graph.
            throw new UncheckedIOException(file + ": can't be read (" + e + ")", e);
        }
    }
}
