package idem.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** {@code --out DIR}, which receives one file for each result and nothing else. */
final class OutOption {
    @Option(
            names = "--out",
            required = true,
            paramLabel = "DIR",
            description = "A new or empty folder for the results.")
    private Path folder = Path.of("");

    /** Creates the folder. One with files in it is refused, since they could pass for results of this run. */
    void prepare() {
        try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
            if (files.findAny().isPresent()) {
                throw CommandException.badUsage(folder + " is not empty; remove it, or give --out a new folder");
            }
        } catch (IOException e) {
            throw CommandException.badUsage("can't use " + folder + " for the results (" + FileTrouble.reason(e)
                    + "); give --out another folder");
        }
    }

    void write(String name, byte[] content) throws IOException {
        Path file = folder.resolve(name);
        try {
            Files.write(file, content);
        } catch (IOException e) {
            Files.deleteIfExists(file);
            throw e;
        }
    }

    Path folder() {
        return folder;
    }
}
