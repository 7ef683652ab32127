package idem.cli;

import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import idem.engine.run.SavedResult;
import idem.verifier.program.WiredPublisher;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** {@code --out DIR}, which receives one file for each result and nothing else. */
final class OutOption {
    @Option(
            names = "--out",
            required = true,
            paramLabel = "DIR",
            description = "A folder for the results: new, empty, or with some of those of the same run.")
    private Path folder = Path.of("");

    private final Map<String, BlobRef> saved = new HashMap<>();
    private final Set<String> written = ConcurrentHashMap.newKeySet();

    /** Lets {@link #prepare} accept a folder that has some of these results already. */
    void mayHold(List<SavedResult> results) {
        results.forEach(result -> saved.put(result.name(), result.blob()));
    }

    /** Says whether the folder has a result by now. */
    boolean has(String name) {
        return written.contains(name);
    }

    /** Creates the folder. One with any other file in it is refused, since that could pass for a result of this run. */
    void prepare() {
        try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
            for (Path file : files.toList()) {
                String name = String.valueOf(file.getFileName());
                if (holds(file, saved.get(name))) {
                    written.add(name);
                } else if (!WholeFiles.isDraft(name)) {
                    throw CommandException.badUsage(folder + " is not empty"
                            + (saved.isEmpty() ? "" : ", and its " + name + " is not a result of this run")
                            + "; remove it, or give --out a new folder");
                }
            }
        } catch (IOException e) {
            throw CommandException.badUsage("can't use " + folder + " for the results (" + FileTrouble.reason(e)
                    + "); give --out another folder");
        }
    }

    /** Writes a result whole or not at all, and over nothing. The name may come from a disk or a node that lies. */
    void write(String name, byte[] content) throws IOException {
        if (!WiredPublisher.isResultName(name)) {
            throw new FileSystemException(name, null, "no result can have this name, so the run's record was altered");
        }
        Path file = folder.resolve(name);
        try {
            WholeFiles.create(file, content);
        } catch (IOException e) {
            throw (IOException) new FileSystemException(file.toString(), null, FileTrouble.reason(e)).initCause(e);
        }
        written.add(name);
    }

    /** Makes the results outlive a power cut, and refuses a folder that another writer has mixed its own into. */
    void finish() throws IOException {
        WholeFiles.syncFolder(folder);
        WholeFiles.syncFolder(folder.resolve(".."));
        try (Stream<Path> files = Files.list(folder)) {
            Optional<String> foreign = files.map(file -> String.valueOf(file.getFileName()))
                    .filter(name -> WiredPublisher.isResultName(name) && !written.contains(name))
                    .findAny();
            if (foreign.isPresent()) {
                throw CommandException.runFailed("something else has written " + foreign.get()
                        + " among the results in " + folder + "; give each run a folder of its own");
            }
        }
    }

    int count() {
        return written.size();
    }

    Path folder() {
        return folder;
    }

    private static boolean holds(Path file, @Nullable BlobRef result) throws IOException {
        return result != null
                && Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)
                && Files.size(file) == result.size()
                && Sha256.of(file).equals(result.sha256());
    }
}
